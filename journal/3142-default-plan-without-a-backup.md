# 3142: A restored home spread tonight's charge into tomorrow's final instruction

- **Found by** a model tester.
- **Showed as** 18:00-01:09 at 1,400 W instead of 18:00-19:22 at 7,400 W, and `nearest` for tomorrow, in 4 of 4 homes that restored backups of d1a85489. With the fix, all 4 keep both dates.
- **Cause:** that release wrote no backup for a date without a run. Since tomorrow had a round, the host took the plan nearest to today's record, which was empty.
- **Fix:** a date without a round or plans gets its default plan if the next date's plans are from a backup. That is what the home followed.
- **Rejected,** without building it: the default for every such date. A new home's first plans would then ignore the caps of tomorrow's result.
- **Limit:** a device edit after tomorrow's result may have led away from the default, and no backup shows that.
- **Test:** `DeviceRestoreTest.aDateWithoutARunOrABackupKeepsItsDefaultPlan`. **Cost:** not timed.
