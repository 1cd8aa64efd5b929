# D5: two results differed in a few homes after `--fresh` or a grid change

**Found by** a model tester of privacy, who subtracted two published totals and got one home's shift.

**Causes.** A fresh run without a round kept the checkpoint of the shifts that it had dropped, so the next amendment started from a wrong sketch.
The guard and the checkpoint are indexed by zone, and were copied unchanged when zones were merged or renumbered.

**Fix.** A fresh run starts without a checkpoint. The ledger maps the guard and the checkpoint's sketches to the new zones. Sketches are linear, so a
merged zone has the sum of its parts in each revealed total. The guard removes duplicates per zone and cannot say which belong together, so
`RevealedSketches` keeps the totals in order.

| other option, compared by reading | why not |
| --- | --- |
| All sums of the zones' sketches | Exponential in the number of zones |
| Keep duplicates in the guard | A zone that rarely changes would forget totals sooner than today |

**Limits.** A merged zone knows the last 1,024 / zone count totals, and none that ledger format 5 recorded.

**Test.** `InheritedSketchTest`, with the format 5 case as an expected failure. The tester's script for `--fresh` no longer reaches that cause, because its run now inherits `min_movers`.

**Cost.** At most 72 KB per retained run with several zones.
