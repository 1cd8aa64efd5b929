# No alert for a day without homes, and a false one after a scheduled amendment

**Found by** a model tester of the operator's tools.

| how it showed | cause | fix | test, which failed before |
| --- | --- | --- | --- |
| A run was final with 0 of 150 homes, and no alert fired | `TreeplanFewHomesJoined` needed round 0 of an unfinished run, and this run gets it in its final entry | The alert also holds until 15 minutes after the cutoff | The last case of `alerts-test.yml`, in `MonitoringIT` |
| `TreeplanDayMissed` held after a punctual run | Its gauge skipped amendments, and the scheduled run amended an earlier result | The gauge counts every scheduled run | `LedgerMetricsTest` |

Counting every amendment would delay the second alert by up to a day.

**Cost.** The first alert also fires for a run that was final within two minutes, and resolves later.
