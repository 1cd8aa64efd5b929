# 2758: 15 of 5,100 new seeds fail

On 4b507f70: 1,500 seeds each of `RANDOM`, `RANDOM_GRID` and `RANDOM_ENROLLED`, and 600 of `RANDOM_DATE`, from 8101000 on. None had a wrong total, a lost round or a stale read. None is traced to the product or the checker; `ScenarioTest` has an expected failure of each kind.

| violation | seeds |
| --- | --- |
| Totals leave one home's night | `RANDOM_GRID` 8109226 |
| A conditional run prices an update | `RANDOM` 8106018 |
| A delivery run lacks healthy homes' readings. `DeliveryChecker` ignores the budget of changes, which may explain it | `RANDOM_DATE` 8120001, 8122064; `RANDOM_ENROLLED` 8113117, 8114038, 8117154, 8118173; `RANDOM_GRID` 8107106, 8108083 |
| A second run has no round | `RANDOM_ENROLLED` 8113209, 8114227, 8115033 |
| An update is never opened | `RANDOM_ENROLLED` 8115247 |
| An update that lowers the cost is left out | `RANDOM_DATE` 8119012 |

They are traced in [3050](3050-lost-total-counted-as-a-fresh-run.md) to [3053](3053-exempt-night-in-two-sums.md). Only the first kind is still open.
