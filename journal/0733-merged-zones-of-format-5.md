# D5: merged zones of a result of ledger format 5

**Found** while fixing D5 (journal 0542).

**Cause.** Format 5 stored each zone's sketches, but not which were revealed together, so a merged zone had an empty guard.

**Fix.** For a date that was first planned in that format, the merged zone gets all sums of one sketch per zone. Each of those totals follows from published ones.
If they exceed half of the guard, an amendment of enrolled homes is refused. Two zones can have 21 totals each, and three 7.

**Tests.** The two format 5 cases of `InheritedSketchTest`; both failed before.

**Cost.** For the dates that were planned before the upgrade, the operator usually cannot merge zones.
