# Misreads and refusals after the fixes of F1-F3

**Found by** a model tester of those fixes, who sent each file to 25b67d8 and to the new build.

| how it showed | cause | fix |
| --- | --- | --- |
| `pricePerKWh` became a plan | A camel-case suffix counted as a unit, but its other words were not read | They are, and the column is refused as ambiguous |
| The title "Exported from the planning sheet" above `kW` negated a lower limit | Any line above a lone unit was the header | A line of over two words is a title if it names no limit, or says where the file was exported |
| `limiet onderstation` lost to a blank column, and `lower bound` replaced a blank `upper bound` | `onder` matched inside any word; `upper` named no limit | Both patterns; the first file is refused with the option that selects a column |
| `PT1H` and the tariff `NT` were foreign zones | Any cell below a header with "time" was searched | Only a cell below a header with "zone" is |
| Columns for UTC and for a region were refused | Both now name a zone | UTC is preferred, as before |
| `option 1` to `option 3` were three phases | Only "plan" exempted numbered columns | Its synonyms do too |
| 48 rows of `Delivery hour` filled one day, as before the fixes | Only a header that began with "hour" counted hours | Any word does, except beside "half", "quarter" or a number |
| `START_AT_UTC` lost its zone | AT was Atlantic Time | It is no abbreviation |
| `from (local)` took the zone of `date (UTC)` | The date header's zone always applied | Not beside a local time |

Two older misreads stay open, with expected failures: a counter that is reset during the day, and `P_grid` below a title in kW.
These are corrections of patterns, so other wordings can still be misjudged.

**Tests.** 12 cases in `AmbiguousCurveTest` and `MeterColumnsTest`, which failed before, and two for the last rows, which were not run without the fix. **Cost:** none measured.
