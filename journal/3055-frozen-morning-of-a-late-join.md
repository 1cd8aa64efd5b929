# 3055: A late join showed its frozen morning

**Found** by a sweep of new seeds: in `RANDOM_GRID` 9300234 the operator could open a sum with one change of the lookahead.

**Cause.** A zone with too few long plans repeats each morning after midnight, and so counted no part there. But a home that leaves its profile in an amendment repeats its whole morning, and the others change only the slots that are not frozen.
Beside 31 revisions, the lookahead thus gave one named home's plan in the frozen slots.

**Fix.** Such a join states its change of the lookahead, as it does in other zones.

**Cost.** If the run has a lookahead and frozen slots, a late home of such a zone waits unless `min_movers` join with it. Counting its profile in those slots would avoid that, but changes what a join's delta is; not built.

**Test.** `NoveltyTest.aLateJoinChangesTheLookaheadOfADayOnlyZoneWithItsFrozenMorning`.

The same sweep, of 1,800 seeds, met [3053](3053-exempt-night-in-two-sums.md) again in `RANDOM_ENROLLED` 9300004, and probably in `RANDOM` 9300091, which is not fully traced.
In `RANDOM_DATE` 9300096, two homes were past their own budget and needed more repeaters than their zone had. `DeliveryChecker` now takes that statement as it took the earlier one.

`RANDOM_DATE` 9400035 had the same cause: 29 late joins beside 8 revisions. It fails on the earlier code, and passes there with this fix alone.
