# 1103: Files that state a zone, a unit, a date or an order beside their values were misread

**Found by** a model tester of the operator's tools.

| file | was read as | cause | now |
| --- | --- | --- | --- |
| The footnote `All times in UTC`, or `Values in MW` beside `--cost-unit kW` | Local time; kW | Footnotes were skipped without the title's checks | They get the checks of zone and unit |
| `limit (kWh per hour)` over three hours | A third of the limit | The unit ended at `kWh` | Energy with a stated hour or part of one is mean power, in plans too |
| Prices below the header `2027-01-11`, or beside a `day` column with `11 Jan 2027` | Prices of the requested date | Such a date counted as text | Refused for another date |
| `23 - 00`, `22 - 23`, ... | File order from midnight | A range without a colon counted as text | Refused unless it ascends from midnight |

| option | why not |
| --- | --- |
| Append the footnotes to the title | The title is also searched for a direction, so `Does not limit export` would refuse a valid limit |
| Refuse `kWh per kwartier` | 25b67d8 reads it correctly if the rows are quarter hours |
| Refuse another date in the title | `Exported 2027-01-11` and `Valid from 2027-01-01` are valid files that 25b67d8 reads. **This stays open** |

**Tests.** `StatedContextTest`, of whose 24 cases 18 failed before. Two of those then needed a change of their own file, and were not run on the old code again.

**Regressions of the first form**, by a model tester of this fix. A tariff's `EUR/kWh per hour` in a title divided a plan by four. Energy with a period had become power, and so escaped the check for cumulative readings.
Comments such as `# total 124.0 kWh` or `# CET (UTC+1)` were refused. Now a period, and a footnote's unit, count only in a note that names the values; comments with a digit are skipped; and the unit stays one of energy.
That was still too wide: `Grid limit (kWh per hour): 11` divided a plan by four. A note with a period must now be a bare statement, such as `Values in kWh per hour`; other wordings are ignored, as in 25b67d8.
A header's own unit still overrides any note.

**Cost.** Footnotes have the title's limit of 10,000 characters.
