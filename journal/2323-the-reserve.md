# 2323: Two reserves that were never counted (W8)

Model testers found both, on real processes. Each left 40 punctual homes at their profiles because one home was late.

**Plans of mixed length.** A run that starts at once drew the reserve from statements about the delivery day alone. With the lookahead, 27 of the 40 changed it and 13 did not, so neither group was enough.
A roll call now precedes round 0 if a member of the reserve has no current statement. It costs one awaited poll in that case. Test: `ReserveTest.isDrawnAmongPlansOfOneLength`.

**A profile that is too cheap.** The reserve assumed that leaving a profile lowers the cost. But a profile has no local cost, and its extra 5% is a gain under negative prices, so the gate's update was reverted.
Under weights, a home now states whether its plan has a local cost, and is then not in the reserve. Under prices that reward energy there is none.
Dropping the reserve under all weights would have left the late home waiting where it is counted today. In the two cases, fewer than 32 late homes now wait instead of 40 more.
Test: `ReserveTest.isNotDrawnIfItsUpdateWouldRaiseTheCost`.
