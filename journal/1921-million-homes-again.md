# 1921: 1,000,000 connected homes, again

## The questions

1. At 1,000,000 homes, the [last first answer](1581-million-homes.md) came after 52 s. We suspect the homes' own queries, poll requests and retries, which one machine does not
   overload in the same way. With those [removed](1920-prefetched-replies.md), which step takes longest? A smaller cluster has other timeouts, and the same number of probes on fewer gateways.
2. Does the final code meet the targets with the leader killed, with a gateway killed, and when all homes reconnect?
3. Do 40,000 homes on one-core machines end with exact sums and a valid history after a partition and a power loss of all replicas? One machine cannot lose unsynced writes.

The machines and the method are those of 1581: replicas on 3 x 5 cores, 64 gateways on 16 x 3, the homes on 24 x 8 with their files on tmpfs, and 40 ms on every link but Raft's. Busy machines lost 5-50% of their time to the hypervisor.

## Every attempt

| commit, seed | run | result |
| --- | --- | --- |
| 60e5d7e7, 201 | Cold | Round 0 at 32 s, but **1% at 213 s**, 44 polls per home, 4,639 CPU-s. Exact sums. The gateways [overran their network](1922-congestion-window.md) |
| | Warm | Round 0 at 29 s. We then killed and restarted all gateways twice, to try the window, which showed the [evicted handshakes](1923-evicted-handshakes.md). It became final, and was not checked |
| | Third | Never opened: **all three replicas had stopped** at a snapshot of 2.17 GB, because Ratis computes its digest with an int offset. That, rather than a full disk, may also have ended the third run of 1581: the error message names the disk in both cases |
| 3718ec07, 202 | Cold | **1% at 69 s**, 13.7 polls, 1,867 CPU-s, gap 0.12% |
| | Standard faults, leader killed | **88 s** from the start, 13.7 polls, 1,861 CPU-s, gap 0.12%, a pause of 6.1 s |
| | Standard faults, gateway killed | **180 s**, 28.8 polls, 2,740 CPU-s, gap 0.38%, a pause of 5.3 s. Its homes had a new gateway after 2.4 s |
| | All homes restart | 32% connected after 30 s, 73% after 60 s, 99.9% after 90 s, and the last after **179 s** |
| | Warm | **55 s**, 10.0 polls, 1,300 CPU-s, gap 0.10%. Round 0 at 20 s |
| b9badfa8, 203: 40,000 homes on 91 one-core machines, with their own disks; 3 replicas and 5 gateways on 2 cores each | Standard faults; a replica, a gateway and 10 machines cut off for 8 s; then a power loss of all replicas | Final, but the driver gave up while the replicas restarted. It now retries |
| | The same again | 1% at 57 s, gap 0.10%, exact sums. The history checker **failed** with 91 findings of `PARTICIPATION`, as many as there are fleets. The five that it printed concern the first run's offline homes, of which the second driver was not told. It found no other kind |

All checked runs of seed 202 had exact sums and no uncounted home. They share one seed, and the history checker did not run at that size. **1,000 small machines were not run:** their start alone takes 11 minutes, and one cluster can be held at a time.
All attempts took about 290 core-hours, of which 40 went to a cluster whose replicas had stopped while we timed something else.

## Where the time goes

The cold run of seed 202, in seconds from the opening. Cores are those in user + kernel mode until 90% of the homes had finished. The machines' shares are idle, and with a thread waiting for a core. None waited for a disk.

| phase | ends | homes done: 50%, 90%, last | leader (busiest thread) | gateways | homes | operator's machines | homes' machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First answer | 12.5 | 7.1, 9.6, 12.5 | 0.9 + 0.1 (31%) | 17.4 + 4.5 | 82 + 26 | 17%, 66% | 28%, 50% |
| Round 0 | 24.2 | 15.4, 16.9, 19.0 | 0.9 + 0.1 (38%) | 14.1 + 4.5 | 73 + 12 | 21%, 63% | 39%, 35% |
| Search to 1%: 17 samples and 4 large moves | **69.5** | 64.0, 66.9, 68.2 | 0.5 + 0.1 (23%) | 6.4 + 3.0 | 19 + 5 | 52%, 30% | 74%, 8% |
| Search to the last round: 7 smaller and 6 full moves | 127.3 | 123.4, 124.6, 126.2 | 0.5 + 0.1 (22%) | 5.8 + 2.7 | 15 + 5 | 56%, 27% | 75%, 8% |
| Backups and final entry | 157.6 | 139.6, 148.6, 152.3 | 1.1 + 0.6 (35%) | 7.7 + 3.6 | 29 + 9 | 37%, 41% | 65%, 16% |
| Final round on the homes' disks | 160.8 | 158.7, 159.4, 160.8 | 1.4 + 0.7 (64%) | 9.2 + 6.5 | 74 + 52 | 18%, 57% | 15%, 76% |

A query took 11 ms, and the slowest 1% over 83 ms.

**The limit is about 32 s with this search.** The median gateway needs 2.8 s per exchange with all its homes, half of it in the machine's tunnel. The run list, the roll call, round 0 and the moves to 1% are 7.7 of those: 21.5 s.
22 iterations of four more steps of 85 ms add 7.5 s, and the fleets' key agreements 3 s. The run took 2.2 times that; 1581 took 4.4 times its limit.

**Why the last ones were last.** The last gateway of a poll takes 1.5-1.7 times as long as the median, on a machine that the hypervisor slows down. An awaited move once waited its full 8 s on every gateway and then lacked 56 holders, about those of one machine of homes.

## What stands in the way

| | measurement | option |
| --- | --- | --- |
| Full moves under faults | With a gateway killed, 15 samples were followed by 25 full moves of 6-13 s. In each, late holders cost about 5% of the cohorts | The search's |
| The slowest gateway | About 13 s of the 69 | Weights would need stable speeds, and more gateways than their descriptors require. Closing a move early drops replies, and the row above suggests that the search tolerates that badly. Neither is built |
| Homes that miss round 0 | With the leader killed, 768 slow homes did. The new leader then polled everyone and opened their update, for 18 s | The relay repeated no poll while answers trickled in. It does now; that is tested, but not measured at this size |
| The steps after a poll | 0.55 s of a sample's 1.05-1.3 s; half of each is the simulated delay between the leader and the gateways | See [1541](1541-round-trips.md) |
| CPU | 53 us per message; the three replicas have a seventh of it | Ten large gateways instead of 64 JVMs, which the descriptor limit prevents here |
| A gateway that loses power | Unchanged: its homes move after 35-60 s | Kernel keepalives every 15 s would cost no JVM time, but a sixth of these machines' packets. Not built |

## 40,000 homes

Three whole runs of 320974eb on 32 cores all hit our timeout of 170 s, on a machine whose processors waited 970-2,140 s for their host; quiet ones had waited 1-180 s. They gave no figure, and a slowdown of that commit is not ruled out.
The latest table is therefore of eb83b9b1, warm, with 4 iterations; the median of three runs:

| phase | ends, s | homes done: 50%, 90%, last | cores until 90%: leader; gateways; homes | machine idle |
| --- | --- | --- | --- | --- |
| First answer | 1.3 | 1.1, 1.2, 1.3 | 0.3; 2.5; 17.9 | 33% |
| Round 0 | 3.4 | 1.9, 2.0, 2.1 | 0.4; 2.6; 13.3 | 48%, then 76% while the holders agree keys |
| Four moves | 6.8 | 6.0, 6.1, 6.1 | 0.4; 3.5; 5.9 | 67% |
| Backups and final entry | 8.4 | 7.6, 8.0, 8.3 | 2.0; 3.2; 12.5 | 35% |

Round 0 is bound by the fleets' cryptography, and a move of 0.75 s mostly by its round trips. So 5 s to 1% leaves time for two moves, and is out of reach with this delay between the leader and the gateways.
