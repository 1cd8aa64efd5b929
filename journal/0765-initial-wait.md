# 0765: A rise that began after a few seconds was left out (A13, open in part)

**Found by** a model tester of histories. Its script failed again at 1bc40616.

**How it showed.** The run started as soon as all homes had plans, and the revisions about 4 s later. 540 of 600 homes stayed estimates: 594 kW for a real 729 kW.

**Cause.** The search waited for 3 s of silence, and 600 homes converge within a second after that.

**Fix.** A first run with a cutoff waits for an eighth of its window, at most 40 s, whether or not anything arrives.

**Why the rest has no fix under the present promises.** Until a rise begins, the run cannot be told from one without a rise. Once it has committed a round near the optimum, no later round may cost more.
So for every time of that commit, a rise that begins just after it stays out.

| option | verdict |
| --- | --- |
| **An eighth of the window, at most 40 s** | Chosen. A stream that matters shows within that time |
| The first third | Not built. It is the same as a later start, and a run that an operator opens hours before its cutoff would idle for an hour |
| Commit only near the close | Not built. A ledger outage then leaves all homes at their default plans |
| The ledger opens an amendment by itself | Not built. It would fix the bug, but raise a date's cost without the operator |

**Tests.** `RisingForecastTest.countsARiseThatBeginsAfterASilence` failed before. `countsARiseThatBeginsAfterTheSearch` is the expected failure for the rest.

**Cost.** The first move comes up to 40 s after round 0 instead of 3 s. Runs that are final at convergence and amendments do not wait. See 0770.
