# 0254: The six failing seeds of the first 100,000

All six reproduced at dace404. `--trace` printed arrays as hash codes, so it first had to learn to print agent lists.
`RareFaultTest` and `UplinkTest` have each cause without the random draw, because any change to the protocol gives a seed another history.

| seed | cause | change |
| --- | --- | --- |
| 39944 | The leading holder died during the release. Its 4.4 s of silence counted as one miss, since it had answered its poll, and the next step's detector started from zero: three attempts | The silence of an awaited role counts in full |
| | Each attempt polled only that dead agent, and waited for a timeout that a slow home had stretched to 4 s | A poll that expects no answer takes the shortest timeout |
| 79804 | Not a lost run list, as first assumed. The host's gateway lost power for 35 ms just after a run, and the host probed after 30 s | The probe delay doubles from 1.5 s to 30 s after a run or a start: four more probes per run |
| 91261 | A late joiner's key had broken between two key agreements, so one holder disputed it. That counted as a miss of the holder, which each move erased, because moves do not sum the join. The dispute was never settled | A member checks its key when a holder changes or plans arrive. A repeated dispute replaces the holder at once |
| 94593 | With `close_fraction` 1, a home that always took 0.66 s counted as prompt, had no seat, and so collected for nearly every node | Promptness also needs a latency near the relay's median (0255) |
| 42446 | Two faulty holders flipped the residual of the same member | It takes three holders to name a member. A faulty device's evidence is discarded |
| 89034 | Agent 40's answer carried the number 41. Both were unjoined members of one cohort on one host, so the basis matched | The basis includes the agent |

Later sweeps found:

| seed | cause | change |
| --- | --- | --- |
| 110268 | A slow collector missed the timeout of the lowest level in every sum of late joins | Such a sum awaits its roles while many are missing |
| 15345 | A slow home's answer between two polls counted as new plans, so its rejected join was opened every 2 s, and admitted in the last second | The relay reports such answers apart from requests for a poll |
| 94328 | A new leader used up its three attempts in 0.3 s, before any dead holder was replaced. Round 0 had 2 of 25 homes, and no later sum was opened | The attempts also last twice the time in which a holder is replaced |

Considered for disputes:

- Replace the holder at the first dispute. A faulty holder would then never meet its second accuser, and stay unnamed.
- Leave the member out until the dispute is settled. A holder with one damaged cached key would keep it out for good.
- Check the key at every agreement. It adds a third to a member's setup, and a key that is broken from the start is found anyway.

Three faulty holders of one cohort can still convict a sound member, and two faulty accusers a sound role.

## Late homes while all joined homes are offline

A first test for this failed `LIVE` with and without a fix. Its late agents were on two hosts, and three holders need three. Spread over
all hosts they are admitted, once the coordinator requests kept joins anew (journal 0226).
