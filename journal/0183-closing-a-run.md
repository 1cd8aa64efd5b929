# 0183: Backups before the final entry

**Problem.** Hosts backed up their selections 1 to 5 s after the final entry, and above 128 hosts up to 10 minutes after
it. A disk that was lost before then left its selections unreadable.

| option | verdict |
| --- | --- |
| Back up whenever the search is idle | 17 MB of log each time at 40,000 homes, and no help if the search runs until the end |
| **Close the run first** | Chosen. After `CloseRun` no round is accepted, so one backup per home suffices |

The wait is a quarter of the margin, at most 8 s. It comes out of the search window, because the margin must still cover
an election. A run that ends at convergence waits only until every connected, joined agent has a backup.

The pacing of journal 0066 existed because each host cost one log entry. Replicas now merge the backups that arrive during
a commit, and the pacer is deleted. In the simulator, 40,000 homes at a 40 ms round trip took 166 entries and 0.97 s from
the close to the final entry.

**Cost.** `solve` on 40,000 agents, alternating, at a load average of 120 to 195 on 32 cores. The load inflates all of these.

| | before | after |
| --- | --- | --- |
| Last progress line to exit, s | 2.9, 3.1, 4.1 | 6.4, 3.7, 4.6 |
| Whole command, s | 54.8, 50.1, 59.3 | 57.2, 49.7, 56.4 |
