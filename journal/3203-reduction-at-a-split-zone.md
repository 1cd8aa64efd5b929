# 3203: A reduction was met at a node whose homes had changed

**Found by** a model tester, on real processes. After `grid set` had moved 60 of a transformer's 70 homes to another feeder, `--reduce 40kW --node B --only-if-met` committed as met, and B's homes reduced by 14-20 kW.

**Cause.** An amendment splits no zone, so it enforces such a node for its earlier homes. The cap was computed and judged for those.

**Fix.** The request gets 409, and the message names `--fresh`, which draws new zones. Serving it directly would need the total of the moved homes, which no sum has, and which may be one home's.

**Test.** `ChangedGridTest.refusesAReductionAtANodeThatAPartOfAZoneHasLeftOrJoined`.

**Left.** A cap that exists when single homes move stays with its earlier homes, and the run lists the node as not checked.

A model reviewer showed that `--fresh` is refused on the delivery day, so the node then takes no reduction. On a later date it let one work in 3 of 3 runs.
