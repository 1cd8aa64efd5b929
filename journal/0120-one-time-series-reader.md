# One reader for plans, prices, targets and limits

## Problem

Plans had a spreadsheet reader; prices, targets and limits had `split(",")`. No market export loaded, and a limit of
`1.250` kW was read as 1,250 W. The plan reader knew a unit only at the end of a header, so `Bezug (kWh) - Haus` was refused
with the advice to add `unit`, and `unit=kW` then gave a quarter of the power. Every other column was a plan, prices too.

## Decision

`node.series` separates four questions: where the table is (`TimedTableParser`, `UntimedTableParser`), what a column holds
(`Column`), when a row applies (`Timeline`), and how rows combine in a slot (`Resampling`). JSON and EMHASS use the last two.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Finding the time column | By its cells | By header names: the list never ends (`Datum von`, `MTU (CET/CEST)`, `HourUTC`, pandas' empty name) |
| Resampling | Weighted by overlap; the strictest value for limits | Whole multiples only: refuses 10-minute steps. A mean of limits permits what one step forbids |
| Timestamps without a zone | Local, unless the rows also cover the day as UTC | Always asking: refuses every one-day market export. Never asking: shifts a week's UTC export by an hour |
| `12/01/2027` | The order in which the dates are valid, then closer together, then include the delivery day | Accepting only the delivery date: an end column always holds the next day |
| Blank lines without times | They are steps, if the line count divides the day | Dropping them first: 96 lines with 24 limits would be read as hourly |
| A count of values | Only 5, 10, 15, 30 or 60 minutes | Any divisor of an hour: 96 rows cut to 72 would pass as 20-minute steps |
| No limit in a slot | The largest value that the ledger accepts, as `epos` already did | A null in the API: changes the stored format for the same result |
| A sum row among homes | Skipped if label and value both indicate it; refused if one does | The label alone: Som and Summa are surnames |

## What the first version got wrong

593 mechanical variants of 14 samples gave one wrong value: `Usual [k Wh]` was read as Wh, because the pattern that finds a
unit anywhere in a header matched its second half. Snake-casing tools write `k_wh`, so this was no exotic case. Units now
include such separators. The variants also showed that an unknown label in the cost row made that row the header, that a
row of `-` below the header did too, and that two blank lines after hourly prices were refused.

Reading the code found that an undated limit from 22:00 to 06:00 lost its morning half.

A limit file without times, with a blank line added or removed, stays refused: nothing says which end is wrong. So do
bracketed negatives, units inside cells and month names.

The new reader holds more per row. The smallest heap that parses 39,000 rows rose from 24 to 32 MB, and that for 78,000 rows
of bare timestamps from 32 to 48 MB, in steps of 8 MB. A submission is therefore limited to 40,000 rows, which the limit of
80,000 cells already implied for valid input.
