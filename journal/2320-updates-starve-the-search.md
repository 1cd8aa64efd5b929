# 2320: Updates starved the search when homes failed repeatedly (S4)

A model tester found it on real processes: with an eighth of 40,000 homes failing again and again, thousands of punctual homes stayed uncounted, and the gap was 10-22%.

**Reproduction.** `testkit/treeplan field DIR --repeated-failures`: 5-25% of the homes are down for 1-8 s at random intervals, and 2-30% revise. With 40,000 homes, seed 1, the search began 132 s after the gate and had 22 iterations. With 1,000 homes, seed 4 ended at 22%.

**Cause.** Some home is always missing, so each attempt at an update takes two full waits, 16 s. Three rules assumed that attempts are cheap:

- An attempt was discarded, up to three times, if it omitted a tenth of its homes or fewer than 32 in a zone. Failing holders lost cohorts, and later updates consisted mostly of failing homes.
- The gate awaited up to three opened updates, so up to nine attempts.
- Any 20 iterations (5 s) permitted the next attempt, and a failed last update was repeated after 250 ms.

**Fix.** An update opens with whoever has answered. It is repeated only for fewer than `min_movers` stranded homes of which one has failed at most once, and within a quarter of the time left.
A home that has failed twice gets a role only for lack of others. The root measures an attempt: the gate's take at most a quarter of the time, and the search runs twice as long between later ones.

Gap in percent, one simulated run each:

| homes | seeds | before | after |
| --- | --- | --- | --- |
| 1,000 | 1-4 | 2.8, 1.2, 1.6, 22.3 | 1.4, 2.0, 1.7, 1.7 |
| 3,000 | 2, 5, 7, 8 | 2.3, 1.8, 5.0, 3.4 | 1.1, 0.9, 1.2, 1.5 |
| 40,000 | 1 | 1.4, in 22 iterations | 0.5, in 187 |

**Wrong guess.** Not polling the failing homes that had not answered the roll call. It left out nearly all of them, since each restarts during any 8 s, and gave 2.1% instead of 1.2% in seed 7.
A tenth of the time for repetitions was too little for one dead holder in a window of a minute.

**What remains.** Not every run of 3,000 homes ends within 1%. Homes that revise after the last update wait, and a last update can miss the last round's cost: by 0.04% in the run of 40,000, which left 1,031 homes waiting.
A reverted update is still not opened again, because the root would get two sums of nearly the same homes. Real processes were not measured.

**Tests.** `FieldTest.homesThatKeepFailingKeepNoOthersOut`, `UpdatePolicyTest.slowAttemptsLeaveMostOfTheTimeToTheSearch`.
