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

## What broke

- **Bursts.** A machine sent 65,000 packets a second, and queued 2,000. Its gateways wrote 83,000 polls at once, so a quarter were dropped, and TCP's backoff stretched a poll that awaits every home from 3 s to 7-8 s.
  We first tried a bandwidth cap, expecting a deeper queue; it changed nothing. Holding the gateways to one core ended the drops. Gateways now pace their polls.
- **Fixed timeouts.** When a poll took just over 3 s, the leader closed it with 7-14 of 21 gateways, took their holders for missing, and replaced a healthy root. The timeouts now follow a gateway's home count.
- **Retries.** We chose one-core machines because they could not overrun the tunnel. That was wrong: each had about half a core, and 160 new homes a second were too many. Homes gave up after 1.5 s and dialed another gateway
  every 0.5 s, which left the gateways 5% of a core and the replicas no file descriptor. Homes now back off with jitter, and the fleets enroll only as fast as their homes connect.
- **Probes.** All homes had last heard of their gateway at the same broadcast, so they probed it together, every 10-13 s. A sampled iteration took 3.2 s inside such a wave, and 1.2 s outside.
- **One slow machine.** The first roll call had a median of 9 s per gateway, and took 27-29 s for the last. Homes left the two slowest machines meanwhile.
