# 1222: Offline requests to a new disk that no rule can decide

**Found.** The opt-out is a lead of a model tester of the clients. The second case is a variant of [1128](1128-restored-final-night.md).
Today's default plan charges at 20:00, and its selection at 02:00. Tomorrow's plans have 4,000 W at 02:00 without a setpoint. The disk is lost, and the host is offline.

**No complete fix exists.** Each row has two executions that leave the same rounds and backups in the ledger and send the same requests to the new disk, but need different instructions.
In A, tomorrow's 4,000 W are today's charge. In B, they are another device.

| requests to the new disk | A | B |
| --- | --- | --- |
| Today's plans and an opt-out; tomorrow is final | The opt-out is new. A charge at 20:00 is the second one | The home had opted out before it planned tomorrow. Without the charge at 20:00, its car never charges |
| Both days' plans; tomorrow has no run | Tomorrow's plans followed today's result. Adding the charge doubles it | They preceded that result. Without the added charge, the night lacks it |

The host serves B in both rows, because it has told the home, while offline, that today's default plan applies.
The reported mirror image, with the default at 04:00 and the selection at 22:00, has no charge at all. It was not analyzed, and has no test.

**Not built.** Comparing tomorrow's power with today's candidates would guess between A and B. A backup of each request would decide them only if the lost disk was online; [0905](0905-uncounted-changes-and-lost-disks.md) has its costs.

**Tests,** in `ResubmittedPlansTest`. The executions A are expected to fail: `anOfflineOptOutRepeatsNoLoadOfAFinalNight` and `offlinePlansKeepTheNightOfADayWithoutARun`.
The executions B pass: `aRepeatedOfflineOptOutLosesNoLoad` and `offlinePlansThatIncludeTheDefaultPlanGetTheNightLoad`.
