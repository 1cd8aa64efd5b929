# 0772: Retries of a missed limit with large sites (C10, open)

**Found by** a model tester of results. 0603 has the first attempt.

**Attempt.** `SearchModel` on 600 homes with six sites of 300-450 kW, and a limit 1% above the peak of a central local search. One run per problem.

| after a missed limit | misses of 60 | misses of 200 | worst miss of the larger set |
| --- | --- | --- | --- |
| No change | 6 | 13 | 14% |
| A new descent each time; every second time | 5; 4 | | 5.6%; 17% |
| Refinements of 25 iterations | 4 | | 5.6% |
| Only strict refinements | 3 | 8 | 2.5% |
| A tenth of the strict refinement's first damping | 3 | 8 | 19% |
| The last two together | | 4 | 21% |

No variant meets all limits, and only strict refinements made feeder limits much worse in 0380. So none was adopted.
Our reading is that prices cannot tell six indivisible loads apart, and that each site's move is approved only with 31 others. A fix would need exposed sites to be opened as proposals of their own.

**Test.** `SearchQualityTest.aFeasibleLimitIsMetWithSixLargeSites` stays an expected failure.
