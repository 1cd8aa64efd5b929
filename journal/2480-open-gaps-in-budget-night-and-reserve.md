# 2480: Open gaps in the budget, the night and the reserve

Found by a model tester on real processes. All three are also in d1a85489. None is fixed, because there was no time to change the disclosure rule safely.
Each has a simulator test with `@ExpectedToFail`, and the two leaks are among the limits in `docs/privacy.md`.

| Symptom in the test | Cause | Test | Passes if |
| --- | --- | --- | --- |
| 24 fresh runs with revised evenings give an unrevised slot of all 18 homes, to the watt (rest of V1) | The budget is per part, but the equations are per slot. The load is novel, so it is not budgeted. The energy is not, so each run draws a split, but every distinct energy counts as independent | `RevisedFreshRunsTest` | The homes resubmit identical plans |
| Two lookaheads differ by exactly the charge of the only home with 24-hour plans (rest of V3) | Its morning is repeated in the lookahead, but counts only as load (2325). The longer plans' mornings are not repeated, so they hide nothing there | `ShortPlanPrivacyTest` | Its plans have 36 hours, and it charges at night |
| With one absent home, the 40 reserved homes stay waiting if each uses 1 kW more (rest of W8) | The reserve assumes that profiles are pessimistic. Round 0 is below every true selection, so the gate's update is reverted | `ReserveTest.isCountedIfItsLoadExceedsItsProfiles` | They do not use more |

- **Not tried:** Counting the splits that a home takes part in should stop the first leak.
- **Not covered:** `PrivacyAudit` uses the rule's parts, so the two privacy tests compute the operator's estimate themselves. The third test does not check the warning, which wrongly says that the plans came after gate closure.
- **Cost:** The tests took 19 s, 11 s and 10 s when run together.
