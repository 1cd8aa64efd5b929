# 0341: A disconnected home follows a committed round

**Problem.** A host that lost its connection followed the working token of its last poll ([0181](0181-instructions.md)). With all replicas down
past the cutoff, homes followed a state that was never committed, under the label `selection`.

Twelve simulated runs of 240 homes, with the fault 0.4 to 4.8 s after round 0. The excess is the peak of the instructions over that of the last committed round.

| the home follows | all replicas down: runs with an excess | largest excess | 20 homes cut off: at their final selection, of 240 |
| --- | --- | --- | --- |
| The working token (0a661ae) | 7 | 5.5% | 214 |
| **The committed token that each poll carries** | 5, all in the first 2.4 s | 26.6% | 190 |
| The same, and each poll waits for the pending commit | 4 | 34.9% | 182 |

Fetching each round from the ledger was not built: it adds a linearizable query per home and round. The token in the poll adds no message.

**The price.** A home knows a commit one or two iterations late. In the first seconds each round lowers the peak a lot, so the previous round is much
worse than the last. A single home that is cut off is also right less often, because the run later commits its working token. In return every
instruction names a committed round, whose cost the ledger has checked. Waiting for the commit gained nothing measurable, and would lengthen each iteration.

An agent of a shared host can miss the last polls, so the stored round number is per agent. The first version labelled such a token with the host's newest round.
