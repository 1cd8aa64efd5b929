# Connected homes that were listed as offline

**Problem.** A final run on 100 stand-in hosts called up to 39,608 of 40,000 homes offline, although they were connected.

The recorder takes a host that has sent nothing for 8 s for offline, and relies on hosts probing their gateway every 1.5 s. That
assumption was false in three ways. The counts are from `AttendanceTest`, with 400 homes on 8 hosts.

| Cause | Listed as offline | Change |
| --- | --- | --- |
| A host probed only when its gateway was quiet. Polls of its offline agents kept the gateway audible, and got no answer | 64 instead of 16, at the first wrong second | A host also probes when it has itself been quiet |
| An amendment inherits joins, so the recorder expected probes before the run was urgent | 50 instead of 0, at the first wrong second | Probes are expected from the first round |
| The probe delay grows with the number of hosts, and passes 8 s at 65,000 | Calculated, not reproduced | The timeout grows by the same queueing time |

I expected only the first cause. The second came from reading when `isUrgent` is set. Answering polls on behalf of offline
agents would also have fixed the first, but would cost a message per poll and tell the relay nothing new.
