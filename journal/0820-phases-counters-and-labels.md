# The rest of F1: phases, counters, titles and numeric labels

**Found by** model testers of the inputs (journals 0680 and 0585), and the last three rows by the comparison in journal 0821.

| how it showed | cause | fix |
| --- | --- | --- |
| `L1` to `L3` of equal energy became three plans | Phases were guessed from their values | Columns that name phases are refused, whatever their values |
| A counter that is reset at 01:00 became a ramp to 38 kW | A reset had to be in the first or last step | One fall below both ends of the day is a reset, at any time |
| A counter of a three-hour charge was energy per step | Only the number of rises counted | A device raises at most two consecutive steps, so three without a fall are refused |
| `P_grid` below "Power in kW" was read in W | EMHASS files had their own rule for units | They use `SeriesTable.resolveUnit`, which now skips ratings such as "Battery 10 kWh" |
| Rows with `status` 0 applied | A column of numbers was never a label | The header, or flags of 0 and 1, make it one |
| `P_PV (kW),P_Load (kW),P_grid (kW)` became three plans | An EMHASS file was recognized by its whole headers | It is recognized by their names |
| A row marked `cancelled` applied if it had no end, or if all rows were | Only differences between periods were checked | Such a row must have a blank limit |
| `kW` below the title "Export limits" was a positive lower limit | The title was ignored | Refused, with the two headers that resolve it |

Files built from measured Swiss households and SimBench's solar profiles, accepted before and after:

| | files | 1bc40616 | now |
| --- | --- | --- | --- |
| Phases of equal energy | 240 | 236 | 0 |
| Unrelated phases or channels | 240 | 2 | 2 (`a_act_power` to `c_act_power`) |
| Counters reset at 01:00 or 06:00 | 152 | 94 | 4 (homes with no import) |

## Files that no reader can tell apart

The first of each pair is valid, is documented, and is read correctly by 25b67d8. The second has the same cells, and differs only in a name that its author may choose freely.

| valid | invalid | rows of both |
| --- | --- | --- |
| `time,gas boiler (W),heat pump (W)`: two ways to run a hybrid heating | `time,house (W),heat pump (W)`: two circuits | `00:00,400,700`, `01:00,400,699`, ... |
| `time,late charge (kWh)`: 7 kW from 21:30 | `time,charger (kWh)`: the counter of a two-hour charge at 3.5 kW | 0 until `20:00`, then `21:00,3.5`, `22:00,7`, `23:00,7` |
| `period,from,to,kW`: the periods are numbered | The same bytes: 1 is winter, 2 is summer | `1,17:00,20:00,150`, `2,11:00,14:00,90` |

Only a mandatory declaration, such as a cost row in every file, would refuse the second, and it refuses the first too. A list of appliance names fails on the first pair.
`MeterColumnsTest.refusesCircuitsWithoutTheirSum` and `refusesACounterWithTwoRises` stay as expected failures; `readsRisingEnergyWithoutACostRow` reads the latter's values.

**Tests.** Five expected failures in `MeterColumnsTest` and `AmbiguousCurveTest` now pass. The new cases failed before, but those of the title's direction were not run without the fix.

**Cost.** A plan in kWh that rises in three consecutive steps and never falls needs a cost row. A limit with a harmless column of 0 and 1 needs it renamed.
