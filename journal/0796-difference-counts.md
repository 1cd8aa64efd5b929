# 0796: Two totals differed in one home's unfrozen slots or lookahead (D4)

**Found by** a model tester of privacy, and the audit of journal 0365.

**How it showed.** All homes moved a morning and an evening load. An amendment froze the morning, and 99 of 100 returned the evening load. From the boundary on, its total minus round 0 was the last home's shift. The same worked after midnight.

**Cause.** A sketch covers whole plans, and is made before the boundary is known.

**Fix.** The ledger gives each host its tokens of earlier totals. Each reply says by one flag per total whether the home differs from it, before and after its move (`DifferenceLayout`). The sums of one iteration give the root
a lower bound, which each approved sum then changes exactly. Absent homes are not counted. A lower count is accepted only if that part of the shifts equals round 0 or an earlier result, which the ledger's totals tell (`KnownParts`). The fields are as wide as the roster needs, so small rosters, where coincidences are likely, compare more totals.

A lookahead changes only with `min_movers` long plans, so the search might never leave a state that cannot be revealed. The root rejects such a change instead, and the next poll forbids changes of the lookahead.

| option | why not |
| --- | --- |
| A sketch word per slot, each for an eighth of the homes | Not built. It covers all totals and absent homes, but doubles every reply, makes the guard 12 times as large, and misses changes in the first two hours |
| A second sketch for the lookahead | Not built. It changes the stored guard, and cannot prove 32 of 40 long plans |
| Accept 0 only if all homes have replied | Landed first. A model tester showed that one offline home kept 50 opt-outs out of every amendment |
| Count a home with lost plans as differing | Landed first. The same tester hid a leak behind 40 lost disks. Such a home now counts as equal |
| Counts for round 0 and four results only | Built. `RANDOM_ENROLLED` 44 then matched round 4 of its base |

**Cost.** A reply has 8 more words, 64 bytes. Simulated `peak` runs with cars in 36 to 600 long plans, three seeds per row, each followed by an amendment with a cap 15% below the load:

| homes, runs | first run's peak, against the code before | caps missed: before, after |
| --- | --- | --- |
| 150, 9 | -16% to +9%, mean +3% | 1, 3 |
| 600, 9 | within 1.2% | 0, 0 |
| 2,000, 6 | within 0.3% | 0, 0 |

That build also applied journal 0797's check to `peak`, which the final one does not. Whether those caps were feasible is unknown.

**Open.** The lookahead is not compared with rounds of the same search: with 36 or 45 long plans, two of them differed in as few as 22 homes. Totals beyond the capacity are not compared.

**Tests.** `SubtractionTest`: the two former expected failures, two new cases, and `lookaheadsOfOneRunDifferInMinMoversHomes`, an expected failure.
