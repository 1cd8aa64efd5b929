# 2101: The tail of a reconnect

**Problem.** After [1,000,000 homes restarted](1921-million-homes-again.md), 73% were connected after 60 s and 99.9% after 90 s, but the last only after 179 s. By then the gateways were idle.

**Cause.** A home left a gateway's queue after 17.5 s, although the slowest gateways needed over 100 s for their 15,625 homes. Those homes filled the fast gateways to their descriptor limit of 18,208.
The last homes were then refused by one full gateway after another, and after five failures each refusal costs a backoff of up to 32 s.

A queueing model with these rules, 64 gateways that finish 140-290 handshakes a second, and a tenth of the homes showed this. Only the range of the rates was fitted. Two seeds each:

| wait in a queue; longest backoff | 99.9%, s | all, s | attempts per home | full gateways |
| --- | --- | --- | --- | --- |
| 17.5 s; 32 s, as before | 109, 94 | 179, 174 | 2.2 | 22, 14 |
| 17.5 s; 8 s | 87, 83 | 106, 98 | 2.2 | 22, 14 |
| 33.5 s; 32 s | 81, 80 | 97, 102 | 1.5 | 7, 4 |
| **49.5 s; 32 s** | 85, 79 | 89, 96 | 1.3 | 7, 12 |
| 59.5 s; 32 s | 82, 77 | 86, 80 | 1.2 | 9, 3 |

A shorter backoff would allow 250,000 attempts a second while all gateways refuse, and such attempts have [collapsed a cluster](1523-reconnects.md). A wait of 60 s meets the timeout of a home's handshake.
So a home now waits 0.75 s per gateway instead of 0.25 s. Up to five gateways, that is less than the queueing time of 40,000 homes, so nothing changes there.

**Cost.** A home that dials a gateway which accepts connections but hangs now loses 49.5 s among 64 gateways. An established connection is left as soon as before.

No option changes the 75 s that these gateways need for 99% of the handshakes.

A long first wait followed by short ones did worse in the model: 127-168 s in four seeds, against 89-96 s.

## On 1,000,000 homes

One restart each, on different machines of the same size:

| | 30 s | 60 s | 90 s | the last |
| --- | --- | --- | --- | --- |
| Before, 3718ec07 | 32% | 73% | 99.9% | 179 s |
| 3fafbdf5 | 32% | 89% | All but 15 homes | 128 s |
| 21ace0b3 | 33% | 86% | All | 90 s |
