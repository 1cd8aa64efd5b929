# 0244: A million agents through gateways

The target is 30 s for joining and a 1% gap. **It is not shown, and probably missed.** Both runs were `solve --hosts 32
--local-gateways 8` on five copies of 200,000 generated homes, without injected faults. At a load of 60-210 they got about 4 of the 32
cores. Both were stopped before their final entry, so backups and selections are untested at this size. A `solve` of 200,000 agents
completed with an exact total.

## First run

It needed six epochs, three changes of leader and over 5 minutes until all had joined.

| cause | change |
| --- | --- |
| Young collections of 1-1.5 s at the replicas exceeded the election timeout | G1 for replicas and gateways |
| The leader's thread was busy for seconds, and then expired gateways as silent | Silence is counted in the replica's own ticks |
| Polls that were still being served were resent: 11% of that thread | The first resend waits 5 us longer per agent |
| Attendance was read in cohort order, which is random: about 18% | One pass in roster order |
| The software version was looked up per agent: 16% | Once per host |

The changes were not measured one by one.

## Second run

It kept one epoch. Round 0 had all agents after 147 s, and iteration 6 was within 1% after another 68 s. An iteration took
2.1 s at best, at a load of about 70. The processes held 31 GB; a stand-in's live heap is 8.5-10 KB.

The hosts and gateways scale with the cores, but the coordinator is one thread, at about 2 us per agent and iteration. Eleven
iterations are then 22 s, after at least 8 s of key agreement on 32 cores. Reaching the target needs the per-agent tables of the
coordinator divided among threads, or kept at the relays.
