# 2981: A dead holder kept its seat for two more moves

**Found** in the same timelines as [2980](2980-new-leader-slow-homes.md).

**Symptom.** With the leader killed at 1,000,000 homes, the first two samples checked 39 and 40 of 48 cohorts, and the first sweep 403 of 512.

**Causes.**

- The new leader's poll of the role candidates closed after 75% had answered and the rest slowed down, while they verified the new grant. A holder without a known key leaves its cohort without holders.
- A holder fails by two misses that are 1.2 s apart. Its silence was recorded after the decision to replace it, and only when its cohort was polled. So the third move of that cohort replaced it, and a sweep takes 5 s.

**Fix.** That poll goes on while answers keep arriving. A holder's silence is recorded before the decision, and counts from the first poll that it has missed, or from the takeover if it has never answered.

| option | why not |
| --- | --- |
| Replace a holder after one miss | 1% of the healthy holders miss each check under the standard faults, and each new holder exposes its cohort to one more coalition |
| Replace the roles of a dead gateway at once | Their homes are back after 2.4 s. With four gateways, 58% of the cohorts would get a new holder. At 1,000,000 homes the samples after the kill checked 144 of 144 holders |
| The holders tell a new leader which keys they have | It would save 108 MB, but sending them cost the leader only 0.1-0.5 s, once |

**Tests.** Three in `LayoutTest`; that of a brief stall guards the other direction.

**Gain.** At e5172ad0 the new leader's first sample had all 48 cohorts, and its first sweep all 512. The candidates' poll took 637 ms instead of 476.
