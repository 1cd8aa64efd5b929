# 2750: A net register as a plan

**Found** by a model tester (K21), and left open in journal 2080. A column in Wh under a neutral header that rises, falls for hours and rises again was stored as a plan.

**Cause.** The only test of the values counted falls, and a net register falls as often as a load does.

**Fix.** A register drifts by the day's net energy, while a load ends the day near its first value, or a few devices above it. An undeclared column of energies that covers the day is refused if its last value differs from the first by more than four of its largest steps. The message names `columns=plans`.
Rows that start during the day are exempt, since a smooth forecast from noon drifts too.

**Left.** A register that starts near 0, and whose net energy of the day is below an hour of its highest power, equals a possible load. No test of the values can tell them apart; the README says so.

**Tests.** `CsvPlansTest.refusesANetRegisterThatFallsForHours` failed before. `acceptsSmoothForecastsAndLoadsThatRunAtMidnight` guards the other side. **Cost:** one pass over a column; not timed.
