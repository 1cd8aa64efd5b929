# E1: every run metric was NaN

**Found by** a model tester of the inputs. The alert on a missed cutoff could not fire.

**Cause.** `NodeProcess` wrapped the API in a forwarding class, which did not forward the later default method `refreshMetrics`. The
tests served the API without the wrapper.

**Fix.** The wrapper is gone: the server takes the process's routes and metrics as arguments, so there is nothing to forward.

**Test.** `MonitoringIT.firesTheCutoffAlertFromAReplicasMetrics` scrapes a real replica and evaluates the shipped rules on that scrape. It failed before.
