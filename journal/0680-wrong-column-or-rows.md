# F1: the wrong column or rows of a file

**Found by** a model tester of the inputs. A blank `max (kW)` was replaced by `min (kW)`, and a blank price by `sequence`. A meter's import
and export, a total and a `Duration` became plans. Cancelled and seasonal limits applied. A daily counter was energy per step.

**Cause.** Each decision accepted whatever no list of headers excluded, and the column was chosen by its content before its header.

**Fix.** `ColumnSelector` keeps a blank column as a candidate unless another header fits better. Any text that differs between a limit's
periods is a label, unless the header declares a note. `MeterColumns` looks at how the values relate: a sum, opposite flows, three unrelated
numbered columns, or another magnitude without a unit. A `cost` row declares that the columns are plans, and resolves each of these refusals.

| option | why not |
| --- | --- |
| More header words | The next meter has other words |
| Require a cost row for several plans | It is the only complete rule, but refuses documented files that were read correctly |
| Require equal energy | An existing test has valid plans of 400 W and 500 W |
| Take equal energy as proof of alternatives | Tried. The tester's solar home exports 12 kWh and imports 10.8 kWh. Flows that take turns are now compared by their peaks |

**Still open.** Circuits without their sum, such as `house` and `heat pump`, look like two valid plans
(`MeterColumnsTest.refusesCircuitsWithoutTheirSum`, expected to fail). So do three phases of equal energy. A counter with at most three rises
passes, and so do numeric labels of a limit's rows, which the command names as ignored. The tolerances were chosen, not measured on real exports.

**Tests.** `MeterColumnsTest` (8 of 12 cases failed before) and `AmbiguousCurveTest` (40 of 45; shared with F2, F3 and F7). The other cases
guard files that were read correctly. Varying the samples also showed that a lone `min (kW)` was read as an upper limit; it is refused.

**Cost.** Valid plans with one of those shapes need a cost row. A limit with a harmless `status` column needs it renamed or filtered.
