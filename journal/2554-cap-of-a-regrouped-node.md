# 2554: A node's cap applied to other homes after a transformer changed its feeder

A new reduction is no longer refused: see [3082](3082-reduction-after-a-moved-feeder.md).

**Found by** a model tester, on real processes: `--reduce 80kW --node A --only-if-met` committed as met, and A's homes reduced by 28-44 kW.

**Cause.** The cap is below the node's total in the result. If whole zones move, the node stays enforced, with other homes.

**Fix.** Admission refuses a run or a grid in which a zone of the result leaves or joins a capped node, as it does one that would not enforce the node. After `run --rolling`, the result has the node's new total, and the reduction is accepted.
Computing the first cap under the new grid would spare that step, but the assessment and the earlier caps would need the same mapping. It was not built.

**Tests.** Three cases in `ChangedGridTest`. The tester's script now ends with a refusal, and after `run --rolling` with its control's verdict: infeasible by 45 kW.
