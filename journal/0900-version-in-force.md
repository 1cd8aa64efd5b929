# 0900: The record names the version in force

**Found.** The random histories of [0712](0712-histories-on-new-seeds.md). All nine failures are now traced.

| seed | cause |
| --- | --- |
| new forecasts 5093 | The choice between reserved and earlier plans was derived on each read, so an opt-out returned to plans that an amendment had replaced |
| new forecasts 5061 | The check accepted a version for one candidate, and the choice took another: it added the distance in the elapsed slots to that in the frozen ones, and the sums tied |
| faults 5084 | [0901](0901-night-before-the-round.md) |
| faults 5061, 5096 | A host that learned a run late required one plan to fit every slot since its opening, and so skipped plans that the run had counted |
| faults 5049, new forecasts 5095 | The model let two different plans satisfy the elapsed and the frozen slots |
| faults 5093 | An old disk lacked an uncounted revision. That seed is expected to fail; see [0905](0905-uncounted-changes-and-lost-disks.md) |
| new forecasts 5069 | A random forecast kept the imported energy exactly, which the guide takes for a moved load. The model now permits that refusal |

The traces showed two more bugs. An opt-out aligned a replaced version and erased its load, so the car never charged once a restore brought that version back.
Reserved plans of equal power were adopted unchecked, since a plan set identified its version.

**Fix.** The served record has the version's reservation. `VersionChooser` keeps that version until another round comes into force, and never falls back past it.
A request aligns only the version in force. Elapsed loads rank before frozen ones.

**Not chosen.** Storing an aligned copy on adoption would change the digest that the member has already offered, and needs a write that a full disk refuses.

**Cost.** One field in the record, which no release has stored.

**Test.** `ElapsedSlotsTest.aLostAmendmentAfterAnOptOutErasesNoLoad` and `anAmendmentSkipsReservedPlansOfEqualPowerThatSwapTwoLoads`; the fixed seeds of `HomeScheduleTest`.
