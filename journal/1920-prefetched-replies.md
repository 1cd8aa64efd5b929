# 1920: Fewer exchanges at the opening and the close

**Problem.** An exchange with every one of 1,000,000 homes takes at least 2.5 s, and [a run](1581-million-homes.md) had about seven besides its iterations.

## Profile

14,000 homes on 3 gateways and 5 shared cores, 22 polls, warm, with async-profiler:

| CPU | seconds | of which |
| --- | --- | --- |
| Gateways | 13.6, about 36 us per exchange | `send` 25%, TLS 20%, the relay 11%, the compiler 8% |
| Replicas | 7.3 | The compiler 27%, Raft's threads 28%, the coordinator 16% |
| Homes | 33 | X25519 and one signature 20%, `send` 9% |

The profile is flat, and an exchange is within twice its floor of 22 us. So only fewer exchanges help.

## Changes

| before | now |
| --- | --- |
| The run list, then each home's query for the definition or its token, then the reply | The gateway asks for 4,096 homes at a time, and sends each reply with the list. The home's own query is the fallback, so there is no second path to keep right |
| A home asked for a poll if it had none 8 s after the opening. At 1,000,000 that was most of them, and each request voided an answer and repeated a poll | Only a host that did not see the run open asks |
| A run that ends at convergence announced a settled round, and then its close | Only the close |
| Unawaited polls were repeated to every home that was silent for 1 s | 0.4 ms later per silent host, as awaited polls were |
| Three dry runs polled every home | The later two poll unverified members, the role candidates and 2k members per cohort. Not timed; at 1,000,000 that is about 5% |

40,000 homes, `max_iterations` 4, warm, alternating on 32 quiet cores: 8679646f against eb83b9b1, which has the first four rows. They were not timed one by one.

| | before | after |
| --- | --- | --- |
| Round 0, s | 3.83, 3.45, 3.49 | 3.54, 3.43, 3.31 |
| From the last round to the final entry, s | 2.14, 2.09, 2.04 | 1.77, 1.64, 1.66 |
| The operator's CPU with 6 polls, s | 44.4, 41.4; the third run had 11 polls | 37.7, 35.0, 35.6 |

Round 0 gains almost nothing there, because the homes' own cryptography fills it. At 1,000,000 homes, one cold run each on different machines, the last first answer came after 13.6 s instead of 52, and round 0 after 32 s instead of 76.

## Not built

| option | why not |
| --- | --- |
| The leader pushes the replies | It knows each gateway's hosts, but its loop would do the work of three replicas |
| The definition rides on the first poll | Saves one more one-way message, but homes could no longer load their plans during the root's election: 0.4 s at 40,000 |
| Round 0 without a roll call | A restarted member must not reuse a token's pad, so its first answer has no reply |
| Keys in the heartbeat, for a new leader | The poll of the candidates took 175 ms of a pause of 2.9 s at 14,000 homes. The election and the invitation took 1.1 s, and the first move 1.5 s, in which every home checks the new grant's signature |
