# 2603: Nights that d1a85489 has converted wrongly (R8)

Found by a model tester. Journal 2153 fixed the conversion, and judged converted homes beyond repair.

- **Cause:** The converted revision has the frozen night's power with its own stated setpoints.
- **Fix:** The conversion has also kept the earlier versions that a token may name. Once connected, a host looks at each converted version that was submitted after the next date's run opened. If the oldest earlier version has one night with the instruction's power, its deferrable loads replace the stated ones. Otherwise `/health` and `/v1/status` warn, unless the next date's plans include the instructed night or the candidates agree on it.
- **Test:** `ConvertedNightTest` has the 40 directories as d1a85489 converts them. Three served a wrong night, and none does now. The warning needs a directory without its record.
- **Cost:** One pass over the current dates per start.

Wrong guesses: (1) the repaired version was not stored, because equal terms count as a repetition; it now gets a time of acceptance. (2) Restoring all setpoints made 5 of the 40 right schedules wrong, each in a battery's 200 W. So a battery's setpoint is neither repaired nor reported.
