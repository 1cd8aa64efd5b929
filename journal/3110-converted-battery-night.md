# 3110: A battery's night that d1a85489 has converted wrongly (R8)

- **Found by** a model, while it repaired the deferrable loads (2603, 2824). This entry replaces their method.
- **Data:** 400 seeded two-day histories with a battery, written by 61810fa6, and converted and served by d1a85489. A copy of each then opted out and in under d1a85489, which replaces the recorded instruction by a candidate.
- **Cause:** the repair restored only deferrable loads. It also changed the instruction of 35 right homes.
- **Fix:** 61810fa6 froze every deferrable load, and each other setpoint that the revision stated too. The repair applies that rule, also to a reserved version, with the first of these sources:

| source | certain |
| --- | --- |
| The instruction at the conversion, which a revision during its day has kept. This release's conversion keeps it for every frozen night | yes |
| The record, while it differs from its candidate | yes |
| A version from before the freeze with the night's power | unless it changes a setpoint other than a deferrable load |
| The night that the next date's converted plans include, if it had not changed since | likewise |

An uncertain repair, or a night with setpoints and no source, is reported, also after a restart. The freeze now counts from the next date's first run; an amendment used to hide it.

**A second cause** showed only on real processes, because the first comparison omitted today's payload. 61810fa6 carried no battery into the next date's schedule. The conversion took that for zeros in the next date's plans, and once that date was derived again, they switched the battery off in today's payload too. This release's conversion had the same bug. It now adds no such zeros, and `ConvertedBatteryRepair` replaces those of d1a85489 by the night's values. So the next date's schedule can gain the setpoint that today's payload had; the table counts that as equal.

| instructions that differ from those of 61810fa6, of 400 | d1a85489 | before: reported + silent | now: reported + silent |
| --- | --- | --- | --- |
| as served | 4 | 1 + 37 | 5 + 0 |
| after the opt-out | 60 | 21 + 61 | 9 + 0 |

12 and 17 right instructions get the warning, against 41 and 36. The direct upgrade from 61810fa6 changes and reports none.

- **Limits:** in 4 of the 400, one revision had dropped the battery and a later one stated it again. The stored data equal those of a single revision, so the repair gives the battery the time that the counted power has, and warns. A wrong night that was restored from a backup, or whose data have no setpoint left, is not detected.
- **Wrong guess:** that the oldest version precedes the freeze. A revision with the same power replaces it.
- **Test:** `ConvertedNightTest`, with 36 of those directories. **Cost:** as before, one pass per start; not timed.
