# A repeated `price` run reveals an absent home's shift (open)

**Found by** a model tester of privacy; the rest of D16. Under `price` each home repeats its lost move, so the two runs' sums of shifts differ only in the homes that one of them lacks.
The restore has lost the sketches by which the root would see that.

**Attempt, built and undone.** The `min_movers` homes that the repeated round 0 leaves out also withheld their moves. With 24 homes, `min_movers` 3 and an absent home's shift of 3,000 W:

| homes that move | difference of the two sums |
| --- | --- |
| All, or every second | 12,042 W |
| Every third | 3,000 W |
| Every fourth | 9,028 W |

That meets the test's assertion, but is no fix: the homes are drawn before anyone knows whether they move, so fewer than `min_movers` shifts hide the absent one, or none. In every case, three connected homes lost their selection.

**What a fix must cost.** Nobody can tell whether a home was absent from the lost run. So after every such restore, `min_movers` homes with a cheaper plan must be counted at another, also in all amendments of the date.
They then pay more, or follow plans that the total lacks. The root's abstention (journal 0767) could draw them, but lasts for one move, and only the lost sketch would keep them from moving later.

**Test.** `LostRunTest.aRepeatedPriceRunHidesTheShiftOfAnAbsentHome`, an expected failure.
