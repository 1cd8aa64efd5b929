# 1,000,000 connected homes on separate machines

## The questions

One machine with 32 cores and 128 GiB cannot hold 1,000,000 homes with a connection each. Does a run of 1,000,000 homes reach a 1% gap in 30 s with at most 64 cores for the operator,
and which step takes longest? And do 250,000 homes on one otherwise idle machine end within 1% under the standard faults, and pass the history checker?

## The machines

Virtual machines with up to 8 AMD EPYC cores and 4 GiB per core. Their speed differs by up to a factor of 2, and under load the busy ones lost 15-50% of their time to the hypervisor.
Their network is a tunnel that runs on their own cores. A process may have 20,000 file descriptors, so 1,000,000 homes need at least 55 gateway processes, and 100,000 homes per gateway could not be tried.
The homes are those of `generate`, not of the six workloads. Their files were on tmpfs, since 15,000 homes would otherwise share a disk; the replicas synced to disks.
Every link but Raft's had a simulated round trip of 40 ms, also that between the leader and the gateways.

## Every attempt

| homes, seed, commit | operator's cores: replicas; gateways | homes' cores | result |
| --- | --- | --- | --- |
| 250,000, 101, eef6b5c0 | 3 x 8; 21 on 3 x 4 | 64 | Enrolled in 113 s. Round 0 at 48 s, then 4.3 s per iteration. Stopped unfinished after 55 iterations, in which we varied the gateways' cores |
| 1,000,000, 102, 0c522ccb | 3 x 8; 80 on 40 x 1 | 192 | **Collapsed** during the setup: 3 minutes after the last enrollment, 17% of the homes were connected |
| 1,000,000, 103, c7b35ec6 | 3 x 5; 64 on 16 x 3 | 192 | Restarted after 90 s, because our new pacing of the setup allowed only 200 homes a second |
| The same, with that corrected | | | Enrolled in 297 s. Cold: **1% at 180 s**, final at 236 s, gap 0.11%. Warm: **156 s**, 254 s, 0.11%. Exact sums. The third run never opened, because the driver waited for a moment at which no home was changing its gateway |
| 250,000, 104, c7c60b89 | One machine with 32 cores and 64 GiB | the same | The first start failed on a port in that machine's ephemeral range. With the homes on its disk, enrollment ran at 490 a second, and we stopped it. On tmpfs, with the standard faults and the leader killed: 1% at 51 s, gap 0.06%, exact sums. The history checker **failed** with `COVERAGE`: its clients refused the fleets' certificates, which lacked their address |
| 250,000, 105, b8b7ad6f | The same | the same | A build with stale classes was stopped. Then, with the standard faults and a gateway killed: 1% at 42 s, gap 0.08%, and the history checker passed |
| 1,000,000, 106, 621091fa | 3 x 5; 64 on 16 x 3 | 192 | Enrolled in 225 s. Cold: **1% at 110 s**, gap 0.09%. Standard faults and the leader killed: **121 s** from the start time, gap 0.32%. Both had exact sums. With a gateway killed, the third run was final 214 s after its start time, but **all three replicas stopped 44 s later with their 8 GiB disks full**, so its gap and sums were never checked, and `reconnect` never ran |

The history checker did not run at 1,000,000, and each row has one workload seed. 1,000 small machines were not run. All attempts together took 278 core-hours.

## What broke

- **Bursts.** A machine sent 65,000 packets a second, and queued 2,000. Its gateways wrote 83,000 polls at once, so a quarter were dropped, and TCP's backoff stretched a poll that awaits every home from 3 s to 7-8 s.
  We first tried a bandwidth cap, expecting a deeper queue; it changed nothing. Holding the gateways to one core ended the drops. Gateways now pace their polls.
- **Fixed timeouts.** When a poll took just over 3 s, the leader closed it with 7-14 of 21 gateways, took their holders for missing, and replaced a healthy root. The timeouts now follow a gateway's home count.
- **Retries.** We chose one-core machines because they could not overrun the tunnel. That was wrong: each had about half a core, and 160 new homes a second were too many. Homes gave up after 1.5 s and dialed another gateway
  every 0.5 s, which left the gateways 5% of a core and the replicas no file descriptor. Homes now back off with jitter, and the fleets enroll only as fast as their homes connect.
- **Probes.** All homes had last heard of their gateway at the same broadcast, so they probed it together, every 10-13 s. A sampled iteration took 3.2 s inside such a wave, and 1.2 s outside.
- **Disks.** Snapshots had 1.2 GB after one run and 2.1 GB after two. The third presumably did not fit beside the previous one and the log. We had sized the replicas' memory, but not their disks.
- **One slow machine.** The first roll call had a median of 9 s per gateway, and took 27-29 s for the last. Homes left the two slowest machines meanwhile.

## Where the time goes

The cold run without faults at 621091fa. Times are seconds from the opening. The cores are those in user + kernel mode until 90% of the homes had finished; the tunnel's are not among them.
The machines' shares are idle, and with a thread waiting for a core. No machine waited for a disk.

| phase | ends | homes done: 50%, 90%, last | leader (busiest thread) | 64 gateways | homes | operator's machines | homes' machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First answer | 52.2 | 12.6, 20.7, 52.2 | 0.8 + 0.1 (30%) | 12.0 + 4.4 | 52 + 22 | 14%, 63% | 38%, 38% |
| Round 0 | 75.9 | 64.1, 65.4, 70.5 | 0.4 + 0.1 (15%) | 5.5 + 2.2 | 29 + 5 | 63%, 24% | 74%, 12% |
| Search to 1%: 14 sampled and 3 large iterations | **109.9** | 106.3, 107.4, 109.9 | 0.7 + 0.1 (24%) | 6.4 + 3.2 | 22 + 5 | 50%, 33% | 70%, 12% |
| Search to the last round: 11 more full polls | 203.4 | 196.5, 197.6, 203.4 | 0.7 + 0.1 (29%) | 5.5 + 2.7 | 16 + 5 | 55%, 29% | 75%, 9% |
| Backups and final entry | 237.2 | 218.4, 227.5, 237.2 | 1.1 + 0.5 (32%) | 8.4 + 4.6 | 31 + 12 | 25%, 52% | 58%, 22% |
| Final round on the homes' disks | 241.2 | 238.4, 239.2, 241.2 | 1.0 + 0.8 (28%) | 9.8 + 6.8 | 77 + 53 | 7%, 68% | 10%, 78% |

A query to the ledger took 17 ms, and the slowest 1% over 159 ms.

**The limit is about 25 s on these machines.** A gateway machine saturated at 25,000 exchanges a second, tunnel and hypervisor included, so polling every home takes 2.5 s. The announcement, the run's definition, a roll call, round 0 and the
sweeps to 1% are six such polls: 15 s. Fourteen sampled iterations of five 80 ms steps and their polls add 7 s, and the fleets' key agreements 3 s. The run took 4.4 times that.

**Why the last ones were last.**

1. The tail of the first answer took 31 s, and further roll calls another 9 s. The opening sends every home three exchanges at once, which saturated the operator's machines; 13 of 64 gateways had not finished the first roll call when it closed after 38 s.
   In the earlier runs those were the gateways of the slowest machines, whose homes then timed out and connected elsewhere. A run that opens hours before its start does not wait for this.
2. A full poll closed after 4.6-8.4 s, while the median gateway had finished in 3.1-4.7 s. Each gateway has the same number of homes, on machines of unequal speed, so the operator's machines were idle half of the time.
3. After 1%, the search polled every home 11 more times, for 94 s, to prove a gap of 0.12%. With the standard faults it needed 30 polls per home.

The leader is no bottleneck. The next steps are fewer full polls after 1%, one exchange instead of three at the opening, and homes divided among gateways by their capacity.

10 connected homes of the cold run and 22 of the next ended at their standard profile: they missed round 0, and were fewer than `min_movers`.
