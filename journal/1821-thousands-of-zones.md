# 1821: Thousands of zones, and limits by date

**Problem.** The tree was built for about 512 cohorts, two per zone, and every home downloaded all nodes.

Measured with `solve` on 4 shared cores, at 250,000 homes and 2,128 nodes, before the search of journal 1800.

| finding | change |
| --- | --- |
| The root's messages exceed 1 MiB | A home may send 16 MiB. A gateway's input buffer was already bounded in total |
| The root lost two epochs to its own first decisions, of 2-3 s | A decision may take 4 ms per zone. The probe before it keeps its short term |
| 1,728 collectors opened about one pool each, in 0.25-0.4 s of a 4.5 s iteration | Up to 36 pools per collector. At 326 zones, collecting fell from about 100 ms to 40 ms; the machine was shared |
| Each home got every node, and with curves would get megabytes | Only the root gets them, without ids. A home still gets 10 bytes per zone |
| Each status query computed a baseline in nodes x zones steps | One pass, and none for a status |
| Half of an iteration was the root's subset search | See the search's entries |

I expected the holders to dominate, with 6,000 of them. Check and release took 0.5 s together.

Zoning 1,000,000 homes into 8,500 zones takes 0.6 s inside the ledger's entry, against 0.5 s for 500 large zones. `grid set` of that grid took 12 s, most of it in the client.

## Dated limits

| option | why not |
| --- | --- |
| In the run's request, like the other inputs | Every home gets the request |
| In the grid that `grid set` sends | 22 MB in the log for each change of one curve |
| **A table beside the grid, changed by differences** | Resolved when a run opens, so an amendment and a rolling one take the current curves |

## The checks

`mixed` seed 931, transformers of 20-400 homes, a fifth limited to 1.05 times the peak of a local search's selection. `solve` on 32 cores whose host was busy, most of all in the first run.

| homes | seconds | limits missed | certified gap |
| --- | --- | --- | --- |
| 40,000 | 58, 39, 27 | 0, 0, 0 of 333 | 0.66%, 0.72%, 0.59% |
| 250,000, with a cutoff of 170 s | 191, 115, 98 | 5, 0, 0 of 2,097 | 1.06%, 0.86%, 0.84% |

A third to a half of each run precedes round 0. Limits at 1.1 times the linear bound are no such test: of the 6 of 350 that stayed unmet, all with 21-36 homes, a MILP solver met only 2 in 4 s.

One simulated run of 40,000 homes under field conditions failed the check: 13 nodes exceeded in the total, 24 by the instructions, at a gap of 1.5%, with 875 homes not counted at what they follow.
An outage of 96% of the homes delayed round 0 by 104 s. The cause was not isolated. The root's memory at 2,000 zones was not measured.
