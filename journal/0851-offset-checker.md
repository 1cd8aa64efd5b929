# The simulator reported batches that stay out for a documented reason (T2)

`RANDOM` 710162 came from a model tester of the search, and `RANDOM_GRID` 101 and 232 from a sweep. Each violated `LIVE`: "leaves out the offsets of
N agents, which lower its cost". I traced all three.

| seed | what the root judged | what the checker judged |
| --- | --- | --- |
| 710162 | Four offsets under `min_movers` 1. Two are of devices with a fault in another role | The two of the healthy devices |
| 232 | A batch that lowers the nodes' shortfall from 6,798 to 5,996 W, and that `permitsRound` refuses | Six of its members |
| 101 | A batch that lowers the nodes' shortfall from 803 to 736 W, and that `permitsRound` refuses | The cost alone |

`permitsRound` keeps the promise that the worst slot of a violated limit does not end above its start (C11). `OffsetChecker` now judges the whole batch, and computes
that shortfall itself from round 0. It still fails if the whole batch fits.

Test: `ScenarioTest.invariantsHoldWithAWaitingBatch`. The three seeds failed before.
