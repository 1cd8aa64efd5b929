# A model of small machines

**Problem.** On 1,000 machines, early iterations heard 60-75% of the members (0065). The simulator heard nearly all of
them, because its machines computed in no time. Real machines were too costly to try designs on.

**Measurement.** A throwaway build logged every send and receive on 96 one-core hosts with 80 agents each. Clock offsets
came from the fastest message of each pair of hosts.

| ms | median | p90 | p99 |
| --- | --- | --- | --- |
| Relay to member and back | 18 | 32 | 113 |
| A message between roles, after the members' burst | 1.6 | 4-8 | 12-25 |
| A holder's 512 masks (no AES instructions without C2) | 6.5 | 8.9 | 18 |
| A member's decision | 0.04 | 0.12 | 0.8 |

Of the messages between roles, 16% took over 5 ms, 6% over 10, 1.5% over 20 and 0.05% over 50. A reply passes about 16
machine visits on its way to the root, so the tail decides attendance. Every grace period was a fraction of the median.

**Model.** `ProcessorModel` gives each machine a queue, a cost per message, a slowdown of 1-2 and Pareto stalls. With
stalls of index 1.3 every 150 ms, the old protocol heard about 45%. Index 1.7 every 60 ms gave 50-75% in 100-160 ms,
close to the 1,000 real machines. That tail is heavier than the one measured on 96.

With it, 30 seeds of the old protocol had a median gap of 1.7% after 5 s. The model omits key agreement, JIT compilation
and ledger CPU time beyond messages, so its takeover is about 0.3 s faster than the real one.

**Wrong guess.** That larger grace periods alone would do. Three times the timeouts and 1.5-6 times the grace periods
gave 62-84% in 200-460 ms, and a median gap of 1.1% after 4 s.
