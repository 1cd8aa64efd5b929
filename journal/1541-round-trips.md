# The round trips of an iteration

## Problem

With 40 ms on every link, each step crosses two links each way and takes 83-90 ms. The leader now logs every step (docs/architecture.md). At 3,000 homes on 4 shared cores, a warm run spent its first 7.1 s like this:

| phase | ms | why |
| --- | --- | --- |
| Root election and baseline | 1,655 | The invitation waits while all homes of the process load the run |
| Two roll calls | 2,230 | The same |
| Three dry runs | 2,327 | The first has 0.4 s of key agreement at the holders. A run that can start no longer has any |
| Round 0 and the next baseline | 832 | Six steps, a record and a commit |
| Each move | 477-627 | Poll 130-240, then check, release, collect and decide at 83-90 each. The leader's own share was under 10 |

## Merging the check and the release: no

A holder may release only after it has counted k movers, and the count word is under the masks of all three holders. So they must exchange their count masks first.

| option | why not |
| --- | --- |
| Each holder gets the counts under its own mask, as for the lookahead | One holder and a gateway could then read whether a home has moved or abstained. Today that takes all three |
| Holders release at once, and the collector counts | The operator and one collector could open a sum with a single mover |
| Check the expected list while the poll is open | A missing member needs a second list, and the difference is the count mask of its late reply |
| One of the holders is the collector | It alone would enforce k |

I had told others that the merge was coming before I saw the first row.

## What changed

- **Pools go to the highest level that can open them.** A pool's collector used to be the parent of its first cohort. A sample of consecutive cohorts would have reached the root through one child and every level, merged into
  at most 48 sums. Now up to 12 pools go to the root, and up to 144 to its children. At 3,000 homes a move has four steps instead of five; at 250,000 a full poll has two collect steps, and one when 144 pools or fewer remain.
- **Forwarding is a tree with a fan-in of 96.** Round 0 is one pool, so one holder received 1 KB from each of 1,953 cohorts, and with a lookahead the collector as many pads. With 488 cohorts, the second round of forwarding took 0.1 s.
- **Masks are released as a seed and a remainder.** The holder seals a 32-byte seed to the collector, and returns its masks less that seed's expansion in the clear. The coordinator subtracts those.
  A collector's input falls from four vectors per pool to one and three seeds. Without this, a root that opens 12 pools would pass 2 MB in about 45 iterations.
- **An update forwards while its check awaits slow holders.** Under field conditions at 40,000 homes, some of the 234 holders are delayed in either step. In one simulated seed, the gate's update took 1,551 ms before and 692 ms after.
  Other changes lay between the two, and the second happened to have no slow holder in its forwarding, so the gain is at most that. It costs one more step of forwarding whenever a holder was slow.
- **An update's roll call skips homes whose only news is their own update.** After round 0 and a sampled move, it had awaited all 1,000,000 homes for 9-14 s, for the sake of 60-452.

Sending the holders their keys during the poll was also considered. It would hide 0.7 s of a fleet's round 0 only if its homes had idle threads, and a scheduled run has agreed them in its dry runs. Not built.

With seeds, the root could open all 78 pools of 40,000 homes itself, for 1.4 times its traffic and 234 openings (20 ms on a server core), and save the collect step. That gives up the tree, and a small device would lose what the round trip saves. Not built.

## What stands in the way

At 16,000 homes on 12 shared cores (d2d9aca4, warm, one run), the first move began 3.9 s after the opening, and a move took 630 ms: the poll 280 and four steps of 87. The leader's own share was under 10 ms.
Half of each step is the benchmark's 40 ms between the leader and the gateways.

At 1,000,000 homes on 64 gateways (c7b35ec6), the timelines of two runs divide the moves' time like this:

| seconds | cold run, 25 moves | second run, 29 moves |
| --- | --- | --- |
| Polls, until 90% of the gateways had answered | 46.6 | 86.2 |
| Polls, from then until the last had | 19.9 | 26.1 |
| Holders, collectors and the root | 21.6 | 29.8 |
| The leader's own work before the steps | 5.6 | 8.6 |
| All | 94.8 | 152.6 |

So the next thing to try here is the tail: once 90% of the gateways have answered a move, ask the others to close with what they have. Dropping their replies instead would lose attendance. I left it unbuilt, because the gateways'
pacing and garbage collection were being changed at the same time, and only a cluster can show what the search loses by it.
