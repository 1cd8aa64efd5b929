# 0401: One generic codec and a packed reply

The target is 10 us of CPU per agent and iteration. **It is missed.** The codec had 1,726 lines, of which 213 repeated the generic
encoding by hand for `MemberAnswer`. It now has 1,425.

Figures are microseconds per answer in one profile each of `solve`, on a shared machine.

| option | encoding | decoding | verdict |
| --- | --- | --- | --- |
| Hand-written fields, replicas under C1 | 0.7 | 1.8 | Replaced |
| Generic fields, replicas under C2 | 1.5 | 1.4 | Too slow for the reply's 10 fields |
| Generic answer; the reply as one string of words | Not profiled | Not profiled | Chosen. The nested messages were three quarters of the generic cost, and the reply is most of them |
| The whole answer packed | | | Not built: the status and the offer could no longer gain fields |
| One frame of columns per host, summed from the buffer | | | Not built: the relay was being rewritten |

A reply's length also no longer depends on which fields of its token are zero.

With generic fields, hosts took about 11 us and replicas 6 us. The member alone took 4 us, of which under 2 us is arithmetic: it
reaches its keys and plans through about 15 objects, and the profile's top entries are first accesses to them. Reaching 10 us needs
each member's polling state in one array, besides the frame of columns. Polling a host's agents in roster order instead of cohort
order might let the hardware prefetch; it was not tried.
