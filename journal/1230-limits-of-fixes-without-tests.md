# 1230: Limits of fixes that had neither a test nor a known issue

Journals 1180, 1210, 1211, 1212 and 1214 state these limits. All reproduce in the simulator, and each now has an expected failure. No fix was attempted.

| journal | how it shows | test |
| --- | --- | --- |
| 1180 | 120 homes with three candidates add a base load, and all but one remove it again. The second `peak` amendment commits 247 kW under a cap of 1 kW that the result met, and the homes follow it. With two candidates the cap holds | `MovedLoadTest` |
| 1214 | 60 homes revise their evening, and five also their load after midnight. The amendment counts the evening of the other 55 only | `LateLongPlanTest` |
| 1210 | Two served loads past midnight are not in the total, and `waitingCount()` is 0 | `ServedPlanCountTest` |
| 1211, amendment | One home withdraws from a subtracted batch, and the other 59 undo it in two moves. The amendment's total plus the batch's sum is the withdrawn 2,000 W | `SubtractedBatchTest` |
| 1211, root | The root crashes once it has reported the batch's sum, and one home goes offline. After the same moves, a total plus that sum is the offline home's 2,000 W | `SubtractedBatchTest` |
| 1212 | A root states the same wrong bound in its notice and its round, and 16.9 MW are committed | `FaultyRoleTest` |

**1180.** The cap held if only 60 of the 120 homes revised, or if they revised only once.

**1210.** A total with those loads would reveal them, and `tooFewLoadsPastMidnightAreHiddenAndWait` requires their omission. The new test therefore requires only that `waitingCount()` includes each omitted home.
The API defines `waiting_count` by default plans that await a batch, so a fix changes that definition too.

**1211.** With 60 homes, neither case leaked while the remaining home was online and kept its revision. Nor did an amendment beside an offline home, since it adds the stored batch.

**1212.** The test has a bound above the peak. A comparison with the peak would pass it, and still miss a wrong bound below the peak.

**Controls.** Three tests passed with a temporary change each: no retry with default plans under limits (1180, which has the cost stated there), an amendment that inherits the subtracted sketches (1211), and a comparison with the peak (1212).
No other test ran with those changes. The other three tests were not seen passing.

**A weakness of the tests.** Directly after `SimulatedDate.executeRun`, `getInstructedWatts` can still return the previous result's instruction. The new test of the cap therefore reads the total.
`MovedLoadTest` has the same results if the instructions are read 5 s later.
