# 2141: Review of the changes from 94608478 to d6ed3ffc

By a model reviewer who wrote none of them. **Ran** at b8eca0aa: the experiments below and the `RevisedSelectionTest` case. The rest was only read, added tests in part.

## Changed checks

| check | verdict |
| --- | --- |
| `LookaheadTest` | **Rejected:** no passing test bounds the quality. The old bound was noise: over seeds 1-12, d1a85489 met it 4 times (mean 273,000 W), the new code twice (266,250 W). Require at least 240,000 W in each of those seeds, the README's limit, and a sum of at least 3,276,000 W as an expected failure |
| `SampledSearchTest` | **Rejected:** the new test halves the roster, unrecorded. The original `createModel(8, 512, 1)` takes 40 iterations, failing even the doubled limit. Restore it with `hasSizeLessThanOrEqualTo(40)`, and record the trade-off. Delete the needless `setSlowShare(0.2)` |
| `RevisedSelectionTest.anAmendmentThatRaises...` | Unchanged; all three seeds pass |
| `WaitingChecker` | Looser, but accepted: its reference rounds stay within guarantees.md, and only a faulty device's plans are exempt. A root's failure can now decide whether an update fits |
| `RootLeaseTest`, `DeviceHistoryTest` | Accepted: they follow changed rules |
| `RemainingExposureTest`, `DisclosureMutationTest` | As 2140 asked |
| `ConditionalRunTest`, `WithheldUpdateTest` | Accepted: they follow the new refusal and verdict |
| `StoredDeployment` | Looser, unrecorded: it ignores `remaining_kwh`. Accepted, since that depends on the clock |
| `EveningMeasurement` | Its tight cap fell from 95% to 90%, and rolling amendments stop at 100 iterations. State both in 2041 |

## Frozen slots of a revised home

The change is by design: DESIGN defines `waiting` only in unfrozen slots. I did not identify the benchmark's home, but reproduced a mechanism in `FollowRule`. A home counted at slot 3 revises, and follows slot 5 for its price. An amendment freezes both and counts the rest. The instruction then returns to slot 3, which the total counts.

**But I8 does not hold in frozen slots, and 2041 understates that:**

- After simulated amendments of 10,000 homes, 9,000 of them revised, no instruction changed there. Yet 94 differed there from their counted plans, and none was `waiting`.
- A revision can also move load away from the counted plan. Adding 2,200 W to the slot of a 2,000 W appliance moved the appliance into a frozen slot, which no total will count. A cap there can be exceeded unreported. Keep candidates that share the instruction's frozen slots, or list this as a known issue.

**The exemption is rejected:** with 96 amendments it skips about 84% of the homes. Permit a change only if the home is `waiting`, or if its Euclidean distance from its counted plan in the frozen slots does not grow.
