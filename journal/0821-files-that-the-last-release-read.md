# Files that 25b67d8 reads correctly

**Found by** a model author, who gave 3,748 generated files to the parsers of 25b67d8, of 1bc40616 and of this change: plans from measured households, charging
sessions and solar profiles, the testers' files, and lists of ordinary headers and titles. Which files are valid is model-labelled.

| how it showed | cause | fix |
| --- | --- | --- |
| `ToU time` and `ToD` shifted every value by a step | "To" before a capital was an end | A lone capital starts no word |
| "Data export" above `kW` negated a lower limit | Two words above a unit were a header | They are a title unless they name a bound. "Meter export" is refused as ambiguous |
| `p0,p1,p2` and `20 C,21 C,22 C` were refused as phases | Any three numbered columns without the word "plan" | Only names of phases or of measurements |
| A fast and a slow charge were import and export; a top-up had "another magnitude" | Devices without a base load | Equal energy with idle steps, or an equal peak, shows one device |
| `VAN,TOT` and the tariff `NT` were time zones | The JDK has such abbreviations | They are excluded |
| `period` with tariff names, `nr`, `ISP` and `quality` were labels | Every text beside a period was | Only a column that can restrict a row beyond its times is |
| A positive `feeder limit` was refused as a lower limit, although `limit` is read | It named an unknown flow | Words for the grid name none |
| A blank `name` or `limit reason` competed with the values | Blank columns stay candidates | Notes are none, and `value` wins a tie |

Of 720 valid files with three plans that share no base load, 25b67d8 read all, 1bc40616 read 269, and 703 are read now. The others have no unit in their headers.

## Refusals that stay

25b67d8 reads each in one way, which is wrong for the same cells in the second meaning. The message names the remedy.

| file | meanings |
| --- | --- |
| Three columns of 1, 2 and 3 kW | Three plans, or two parts and their sum |
| Columns of 200 and 1,000 with `unit=W` | Two plans, or a plan and another quantity |
| kWh that rise four times and never fall | A plan, or a counter with coarse readings |
| `slot` with 144 rows; `hour` with 48 or 96 | A shorter step, or a longer period |
| `status` with `planned` and `confirmed` | Both rows apply, or one |
| A positive `max` or `capacity` as the lower limit | The lowest import, or the largest export |
| A blank price column before a filled one; two columns of limits, one blank | Either column |
| "Time series for feeder WEST" | A name, or Western European Summer Time |
| `P_grid` with `unit=kW` | EMHASS's watts with a wrong parameter, or a converted file |

**Tests.** Cases in `MeterColumnsTest` and `AmbiguousCurveTest`; with those of journal 0820, 34 failed before. **Cost:** three phases named `P1` to `P3` were plans again, until journal 0829.
