# 2658: Random campaigns on real processes

**Problem.** Only one of six campaigns of 2200 had ended healthy. The last two, seeds 1 and 3, had ended during a stall of the whole machine.

The growth campaign mixes growth from one replica, demotions across snapshots, replacements, restores, whole restarts, and old, empty, restored and saved-configuration disks in any start order.
The membership campaign adds partitions, damaged files, interrupted changes and runs. Both check every read against the confirmed writes, and require all replicas to be healthy voters after each step.
The scripts are unchanged. Each run took about 7 minutes, on three cores that it shared with another run or with tests.

| commit | campaign | seed | steps | confirmed writes | reads |
| --- | --- | --- | --- | --- | --- |
| 84def96d | growth | 1 | 11 | 792 | 1,697 |
| | growth | 3 | 12 | 466 | 1,018 |
| | membership | 1 | 16 | 848 | 7,979 |
| e413d920, with 2650-2652 | growth | 1 | 15 | 1,231 | 2,400 |
| | growth | 3 | 18 | 534 | 1,214 |
| | growth | 4 | 24 | 512 | 1,115 |
| | growth | 5 | 18 | 1,120 | 2,262 |
| | growth | 6 | 11 | 963 | 1,888 |
| | membership | 2 | 20 | 922 | 6,399 |
| d20ac162, with 2657 | growth | 1 | 14 | 1,234 | 2,482 |
| | growth | 3 | 15 | 580 | 1,276 |

**All 11 lost nothing and ended healthy;** there was no other run. So the two earlier failures did not repeat, though a seed fixes only the steps and not their timing.

Two limits. The growth campaign keeps clients from a damaged replica until an intact one answers (2654). Neither starts from an earlier release's data, so neither found 2657.

## Other checks

- **K48.** With 3 of 4 voters running and a write every 100 ms, one was killed and restarted 92 times, 41 of them the leader. All were healthy again after a median of 2.9 s and at most 3.9 s, including the JVM's start. The 19 s did not recur after 2209.
- **2650.** A follower of a d1a85489 ledger was upgraded alone. It waited for 75 s while the others committed, and all had every write once they were upgraded too.
- **2651.** A SIGTERM after another replica's pause of 3, 24, 34, 36 and 48 s demoted nobody.
