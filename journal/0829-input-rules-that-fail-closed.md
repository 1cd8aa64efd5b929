# Input rules that fail closed

**Found by** a model tester of the fixes in journals 0820 to 0822. Those refused a file only if a word was in a list, so each unknown word was a misreading.
Now the file's structure decides, and the new lists only exempt: an unknown word causes a refusal that names the remedy.

| how it showed | cause | fix |
| --- | --- | --- |
| An export row beside a blank import row capped the import | Labels of blank limits were skipped | All rows are compared, except for `status` |
| `Grid export` above `kW` was an upper limit; `Maximum exported power` was positive | Titles were checked for lower limits only, and "exported" always described the file | A title that would be refused as the header is refused. "Exported" describes the file only in phrases such as "exported from" |
| `Pa` to `Pc` were three plans | Phases needed a known name | Three enumerated, unrelated loads are refused, unless they are mostly idle, scaled copies or named as plans |
| Flags `0,1`, `1,blank` and `1.0,0.0` were ignored | They looked like an index, and were compared as text | Any such column without a unit is a label, unless it is named as an id or another limit |
| A counter with a dropout was a ramp | Any other fall ended the check | Zeros after which the reading recovers are skipped |
| A night charge was a counter | Its end was a reset | A reset falls to 0, or rises in the next step |
| EMHASS files with `P_grid (kW)` added, or below `Battery 10000 Wh`, were refused | The copy had the original's key; ratings had two digits | The original wins. A unit after a number or in a quotient is skipped |
| The ids `8017.000000` and `6.017,00` were invited | The pattern had one or two zeros, in every row | A list is refused if it has decimal ids and all their fractions are zero |
| I-EPOS limits with a comma and a tab, or with decimal commas, were refused | The tab was the delimiter | The comma is tried first. `9,5;8,125` is read; `9,500;8,125` stays refused |

**Options that failed.** Reading `Maximum exported power` as a header would negate limits below the title "Exported lower limits". Adding `inactive` to the cancellations
would refuse files whose inactive steps hold the normal rating.

**Tests.** `InputCorpusTest` has 159 cases: the testers' plans and curves with their controls, and counterexamples to each rule. The expected results are recorded output that a model
checked against the files' meaning. 45 had another result before. Nine new cases of `AgentCsvTest` and `EposExperimentTest` failed before. Add a file and its counterexample before changing a rule.

**Cost.** 25b67d8 reads these valid files, which are refused since a misread one has the same structure.

| valid | misread |
| --- | --- |
| Plans `P1` to `P3` with neither base load, energy nor shape in common | `Pa` to `Pc` |
| `L1 charging` and `L2 charging` | The legs of a split-phase supply |
| "Export from SCADA" above the bare header `kW` | "Export from site" |
| An informative flag beside a limit per step | `active` |
| A list whose only decimal id is `2.0` | `2017.0` |

A label that is equal in all rows, such as a lone `cancelled` flag of 1, is still only reported as ignored.
