# Valid files that the rules of journals 0829 and 0858 refused

Found by a model tester of those fixes, whose script showed each refusal.

| file | rule now |
| --- | --- |
| `cancelled` with `f`, `NULL` or `-` | `f` is false, also under `active`. A missing value cancels nothing |
| The titles "SCADA export", "Export of ... limits" and "exported for" | They describe the file. Other titles with "export" stay refused, since it may be a direction |
| `PV size (kW),5.2` above an EMHASS table | A unit that one number follows belongs to that number |
| Two plans `PL1` and `PL2` | They are phases only if there are three |

The titles still rest on a list of phrases, so further valid ones will be refused, with a message that names the remedy. Test: nine files of `InputCorpusTest`.

Leads that were not tried: the EMHASS titles `Unit: 1 kW` and `EMHASS 2027;kW` are read as watts, and `plant_power_a` to `_c` as plans.
