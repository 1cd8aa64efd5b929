# 0242: The path of a reply

The target is 10 us of CPU per agent and iteration. `benchmark` measured 35 us before on an idle machine, and 21 us on cold JVMs
after 0240-0244, in one run at a load of about 40. **The target is missed.** That run reached a 1% gap in 3.0 s, and the next,
under the standard faults, in 2.0 s.

Figures are seconds of CPU in profiles of a `solve` with 65 iterations.

| change | its own gain | kept |
| --- | --- | --- |
| `AnswerEncoding` instead of reflection | Encoding at the hosts 3.2 to 1.9; decoding at the leader 2.4 to 1.5-2.0 | Yes |
| No plan values read for a member that stays | 2.1 to under 0.3 | Yes |
| Base token in the relay's row; sums merged without streams | About 0.2 at the leader, within the noise of its total | Yes |
| C2 at the replicas | Event loops 28.6 to 20.8, for 24 more in the compilers | No |
| C2 there only for the protocol's packages, in simultaneous runs | Event loops 28.5 to 23.8; all processes 175 to 186 | No |
| Transparent huge pages, in simultaneous runs of 25 iterations | 139.7 to 140.0 | No |
| A young generation of an eighth of the heap, likewise | 137.7 to 139.7 | No |
| A parser for short decimals before the library's | About 2 | No: too little for a second parser |

**Wrong guess:** that the gateway was slow because it runs under C1. C2 gains only 16-27%. The profile is flat, and its top entries
are first accesses to per-agent state and to newly allocated buffers. The next step would be columns instead of objects, in the
reply and in the relay.
