# Variants of every file type

**Found by** a model author, who saved 23 samples again as spreadsheets, Windows and people do: grid files, lists of homes and hosts, plan files, I-EPOS's properties, target,
behaviours and constraints, JSON and CSV plans, EMHASS results, four configuration files, prices, a limit and a target. All but the list of hosts went to the parsers directly.

| how it showed | cause | fix | test, which failed before |
| --- | --- | --- | --- |
| The ids `1017.0` and `1018.0`, as a data frame writes them, were enrolled | Any text is an id | A list whose ids all look so is refused | `AgentCsvTest.refusesIdsThatWereAllSavedAsDecimals` |
| `Süd` was "not in grid.csv" | One file had a decomposed accent | Nodes are looked up in NFC. The stored id is unchanged | `GridFilesTest.findsANodeWhoseAccentIsDecomposedInOneFile` |
| I-EPOS's CSV files were refused with semicolons, tabs, quotes or a trailing comma | They had their own splitter | They use `CsvDocument` | `EposExperimentTest.readsLimitsThatASpreadsheetSaved` |

The other variants gave the same result, a refusal that names the cause, or the result of a deliberate change. An index written as `0E+00` stays refused.

**Cost.** Homes whose ids really all end in `.0` must be invited one by one.
