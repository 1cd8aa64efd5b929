# F3: a file's wrong value or sign

**Found by** a model tester of the inputs.

| how it showed | cause | fix |
| --- | --- | --- |
| `--decimal comma` joined `slot,watts` | The option was applied before the header was read | A header over an index means two columns. "Any header with a comma" would break `Target, kW` |
| A row of units made an export limit positive; a column of units was ignored | Only tables with times read them | Both parsers use `UnitCells` |
| `P_grid` with `unit=kW` stored 4 W; `CapacityMW` was kW | The stated unit was dropped | It is applied, or refused if it contradicts another |
| `5:00-8:00 PM` started at 05:00 | Each end was parsed alone | Refused if the other reading is 12 hours shorter |
| `03/03` to `03/04` was one day | The closer dates won | Refused if a period of a day or more differs on the delivery day |
| `generation limit` was a lowest import | An unknown word meant no direction | A positive lower limit whose header limits something unknown is refused |

A header that names no limit, such as `generation (kW)`, still holds signed totals, as documented.

**Tests.** `AmbiguousCurveTest` and `MeterColumnsTest.appliesTheRequestedUnitToTheGridColumn`, which failed before.

**Cost.** A positive lower limit named `feeder limit` must be named `lower limit`. An EMHASS file in watts must not be sent with `unit=kW`.
