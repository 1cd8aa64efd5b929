# 1000: A unit that looks like a rating, and "plant" read as "plan"

**Found by** a model tester of the input rules, as leads (journal 0859).

| how it showed | cause | fix |
| --- | --- | --- |
| An EMHASS table in kW below `Unit: 1 kW` or `EMHASS 2027;kW` stored 3.4 kW as 3 W | A unit after a number was always a rating | The values decide. If the title has kW or MW anywhere and every power is below 100, the file is refused until it states its unit |
| The phases `plant_power_a` to `_c` and `Grundlast A` to `C` were three plans | The exempting words "plan" and "run" matched inside other words | "Plant" is excluded, and the other short words must end a word |
| `Export from SCADA` above the header `kW` was refused | Only `SCADA export` described the file | Both orders do |

Another phrase in the list of ratings would have left the kind open, since `Inverter 1 kW` and `Unit: 1 kW` have one structure.

**Cost.** A table in watts that never reaches 100 W, below a title with a rating in kW, now needs `unit=W`.

**Open.** The other refusals of journals 0821 and 0829 have no fix: each valid file has the same cells as one that would be misread. Two have expected failures in `InputCorpusTest`.

A model tester of this fix found that it also refused a stated unit, and `Planleistung 1` to `3`. Both are read again. A site whose power reaches 100 kW
was still read in watts below `Unit: 1 kW`, so that phrase now states the unit.

**Test.** 18 cases of `InputCorpusTest`, of which ten failed before their fix.
