# 3141: A wrongly converted night was not detected after a restore (partly open)

- **Found by** a model, as a limit of 3110.
- **Cause:** a backup drops the time of acceptance, by which the repair recognizes a converted version. The check also ran only once, possibly before the host had read its backups.
- **Change:** a restored version counts as converted if it has no length of the previous night, which every later submission states. The check runs again once the backups are read. It reports such a night if it has setpoints and the next date has had a run.
- **Open:** that is a warning, not a repair, and right nights get it too. The backup has one candidate and only the elapsed part of the instruction, so it lacks the sources of 3110 on its own date. A repair from the next date's backup was not tried.
- **Open:** if a revision dropped all setpoints and no earlier version or record is left, the data equal those of a home that never stated one. Only a warning for all those homes could cover it. `ConvertedNightTest.aNightWithoutAnySetpointIsRepairedOrReported`.
- **Test:** `ConvertedNightTest.aNightFromABackupIsReportedIfItWasConverted`, on constructed data; no real process ran it.
- **Cost:** one more pass over the unfinished dates per start; not timed.
