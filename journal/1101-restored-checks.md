# 1101: Checks that had been retimed or loosened since 25b67d8

**Found by** a model reviewer who had written none of them, and read every changed line of the tests of 25b67d8. Most were moved when the search got its delay (0621), without a journal.

| test | now |
| --- | --- |
| `LowerBoundTest`, `MassReturnTest`, `LookaheadPrivacyTest` | Run at the original time and at the later one |
| `InstructionTest` | As in 25b67d8 |
| `OffsetChecker.computeOffset` | Still subtracts the anchor's `watts`. The `countedWatts` of 25b67d8 differ from those only since references (0790), and give a resubmitted selection a false offset in three cases of `RevisedShiftTest` |
| `RevisionTest.doesNotConfirmPlans...` | Still waits for round 1, since the search is delayed. Its assertions are the same |
| The simulator's `OUTAGE` | Still ends at 53 s instead of 30 s, so that it overlaps the search. The reviewer saw it pass with both |
| `LateAdmissionTest.countsASmallRemainderThatReturnsLastByItsShifts` | **The product fails the original time**, which is now the expected failure `countsASmallRemainderWhateverTheResumedSearchFinds` |

**The last is a second cause of C6.** Twenty homes with first plans return after convergence, too few for a batch. The search resumes and moves them, but ends at a peak of 523,895 W against the committed 523,351 W.
No round may raise the cost, so none gets their shifts, and they follow a recommendation.

It looked like a regression: 25b67d8 passed seven of seven return times, and this code five. On 40 other seeds, all twenty stay at their standard profile in 21 runs at 25b67d8 and in 23 at 4e39bb8e. So the test had passed by chance.
A longer search would undercut the round more often, but not one that is optimal. The fix without a shift in 0802 would cover this case too.

**T1's `LivenessChecker`** still accepts a turn in place of a selection. To require the selection is to require a fix of C6, which that test and `JoinFaultTest.givesAFewLateHomesASelection` do.
