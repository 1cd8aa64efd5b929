# 2291: A cap on a node that the amendment does not enforce (Q1)

**Found by** a model tester. `--reduce 5MW --node t1 --only-if-met` committed as met and reduced nothing, after one new home at the feeder or a higher `min_node_movers`.

**Cause.** Admission checked that the operator's grid names the node, but the amendment plans its zones anew, and applies a cap only to a node that it enforces. One home at the feeder is too small a zone, so the planner gave up a transformer to enlarge it.

**Fix.** Admission plans the amendment's grid and requires each capped node in it, for a run and for `grid set`.
A refusal alone would have let one enrollment block every amendment. So if new homes at their own nodes would end a node's enforcement, they join the nearest zone of the result that meets their floor, and count as displaced.

**Tests.** `CapHistoryTest`, `AmendmentRoutesTest.refusesAReductionAtANodeThatHasBecomeTooSmall`.

**Cost.** Opening a run with node caps plans its grid twice, and so does one whose new homes would merge zones.
