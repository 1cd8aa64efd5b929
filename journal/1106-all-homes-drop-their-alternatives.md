# 1106: Homes stay estimates if all of them drop their alternatives during a search

**Found by** `RevisionTest.admitsTheRevisionsOfAllHomesDuringTheSearch`, which began to fail when replies grew by 64 bytes (1163).

**How it showed.** All 240 homes replace their plans by one constant plan after two rounds. The batch is committed, but 80 homes keep their old shifts until the end. The test looked at one home, and had passed by chance.
Homes that are not counted at the new plan, in 24 seeds:

| commit | runs with any | runs with 80 or more | most |
| --- | --- | --- | --- |
| 25b67d8 | 2 | 0 | 3 |
| a3b412ae, before the larger replies | 18 | 11 | 100 |
| 20934b77, after them | 18 | 8 | 93 |
| The attempt below | 18 | 14 | 172 |

**Cause.** The guard withholds the exact total. Its sketch differs from that of round 0 in about five homes, although no home has moved. From reading, `ReferenceChooser` takes their new plans to include their shifts (0790), so they keep them,
and round 0 plus the batch would then give the sum of those few shifts. A first run cannot ask other homes to keep theirs, as an amendment does.

**Attempt.** The first guess was a straggler, since one home had missed the move. A search that resumes for revised shifts then awaited every home. All 80 moved at once, and the total was still withheld. It was dropped.

**Not fixed.** References are the fix of A3, a load that was counted twice without a warning, which is worse: these homes are `waiting`. The test now checks every home, and is an expected failure.
At a model reviewer's request, `admitsMostRevisionsIfAllHomesReviseDuringTheSearch` keeps a passing check of the same workload.

## The size of an expired run

In the same CI run, `RetentionTest` measured 564 bytes per old run, which is its limit; a3b412ae had 563. An expired run kept its last root's agent number and nonce, which nothing reads after the final entry. They are now dropped with the checkpoint.
