# Amendments after roster and grid changes

**The gap.** The simulator's checkers assume that an agent's number is its roster index, so no seed could change the roster. `RosterChangeTest` is a separate
scenario with spare devices and its own `HouseholdChecker`, and the existing seeds are unchanged. `ReplacedDeviceIT` repeats A1 on real processes; it replaces
the tester's script, which expects a selection for the new device.

A model tester of the fixes in journals 0660-0668 left these leads.

| lead | cause | fix | test |
| --- | --- | --- | --- |
| After an amendment whose `min_movers` leaves the enrolled homes out, the next run can lower it or replace their result | Both rules read only the last run | They read all its ancestors | `ContinuedRunTest.protectsEnrolledHomesAfterAnAmendmentThatLeftThemOut` |
| Removing a few homes without plans ends the enforcement of two feeders | Their zone fell below the minimum size | With several zones they stay at their profiles for that date, unless a new device takes over | `ContinuedRunTest.keepsAZoneAtItsSizeAfterRemovals` |
| `inputs set` gets 409 after a restore has abandoned an amendment | A hidden result counted as a started run | Only a result in force does | `DailyInputsTest.acceptsInputsAfterARestoreHasAbandonedTheDatesAmendment` |
| A new home's profile is added to a frozen lookahead | It is counted from the first unfrozen slot | None: no home's load changes, and the next day's total does not use that lookahead | |
| `--fresh` reports frozen slots, but changes them | It drops the shifts of every slot | None; docs/operator.md now says what the count means there | |
