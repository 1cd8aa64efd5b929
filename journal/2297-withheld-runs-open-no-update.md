# 2297: A withheld run opens no update (Q6, Q7, K19)

**Found by** model testers. A verdict was wrong within the rounding (Q6), and a discarded run kept 40 revised homes out of every later amendment (Q7).
[2040](2040-withheld-updates-are-seen.md) fixed both by letting the next run repeat a withheld update exactly. Testers then broke that twice: a lost root lost the repetition, and small zones escaped its guard.

**Cause.** A total with an update is seen by whoever gets a verdict about it, so a discarded run cannot be free of effects.

**Fix.** A withheld run is an amendment without updates. The repetition, the withheld joins and the unknown verdict are deleted.
The verdict gives the homes that it takes as fixed, and advises `--rolling` if some wait. K19 needed an update in such a run, so it cannot recur.

| option | outcome |
| --- | --- |
| Updates once the first round is committed | No code, but whether a run that ends at convergence opens one would depend on timing |
| Discard the run while many homes wait | It would refuse caps that hold, and in a busy evening some always wait |

**Tests.** `WaitingVerdictTest`, `ConditionalRunTest`; `ConditionChecker` now forbids any update and any recorded total that fails the condition.

**Cost.** `--only-if-met` can commit while waiting homes' instructions exceed the cap. It reports them, like any run. A date's first run can have no condition, and the upgrade cancels one that is open.
