# 0255: Round 0 at the first attempt

**Problem.** Under field conditions, round 0 came a median of 24 s after the start, although slow homes need 8 s. In seed
101, the three warm-up iterations released 46, 47 and 74 of 78 cohorts and ended 3 s after the start.

| cause | change | effect, simulated with 40,000 homes |
| --- | --- | --- |
| A roll call polls only homes with news. Slow ones stay in it longest, so they made up its quorum, held it open for up to 8 s and counted as prompt | A relay keeps each member's latency. One far above the median is outside the quorum, and is never prompt | First warm-up: 72-76 cohorts |
| The coordinator chose a cohort's holders after it had reset the promptness of all earlier cohorts' members, so the last cohorts chose blindly | All holders are chosen first | 77-78 cohorts |
| One missing cohort repeated the attempt twice. With 234 holders, one is nearly always missing | 90% of the cohorts suffice | Not measured alone |
| A dead holder used up the iteration's wait in the check, leaving none for the release | A few missing roles are awaited for one stall, and every step gets that much | Not measured alone |
| A holder that was changing its gateway was given up at once | It is awaited like a stalled one | Not measured alone |
| The cover for late joins assumed that every waiting home is in the sum | Joiners count no more than members that are asked for cover | Seed 106: opened at the first attempt instead of the second |

I had blamed the second cause on stragglers, until the debug log named the same silent holders in successive iterations.

Round 0 in seeds 106, 107, 110 and 111, which have no outage then: 10.7, 10.2, 10.1 and 10.2 s. That is 8 s for the members, and up
to 1 s in each of two steps for a holder among the 1% of stragglers. In seed 101 the leader is killed during the
attempt: 19 s instead of 33 s, before the second change.

A reserve of cover without the limit of half of the members kept a late home out of a small roster (`LookaheadPrivacyTest`).

Not built: sending joins before the start. A slow home's last revision needs its 6 s all the same.
