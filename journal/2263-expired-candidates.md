# 2263: Expired candidates (M3)

A model tester asked for 5 kW at 17:00 from homes that drew 51 kW, and got 0 W. Candidates were drawn once, and after the next date's run only the followed one shared the frozen night.

Once per slot, and 30 s after any open run of today, a connected host counts the candidates that a run could still choose. With fewer than four it writes new ones, which keep the instruction and share its night.
They leave it 30 to 75 minutes from now. A candidate that differs at once would expire within the minute, before any run could take it.

A start renews nothing, so that it changes no answer, and neither does a run's opening, so that a dry run changes nothing. A request within the slot in which the night was frozen can therefore still find one candidate.
The cost is a new version about once an hour while a device runs. Test: `DeviceRevisionsTest.aFrozenNightLeavesCandidatesForTheEvening`.
