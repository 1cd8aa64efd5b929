# 1128: Two wrong nights after a lost disk

**Found.** A model tester of the clients. Today's selection charges at 02:00, and tomorrow is final. 25b67d8 has both.

| how it showed | cause | fix |
| --- | --- | --- |
| After an opt-out and the same plans, the power was at 02:00 and the setpoint at the default plan's 04:00 | The opt-out gave the default plan the backup's night, which has no setpoints | It takes them from the candidate with that power |
| A disconnected host got both days' plans again, and tomorrow had the charge twice once it connected | It took tomorrow's plans to include today's default plan, and carried the selection's difference over | When a disk first learns a round that its home has followed, the plans include today's selection if that makes them the counted ones |

The second fix requires that today's run preceded tomorrow's. A later amendment is a real change, which an old copy must still carry over.

**What failed.** Storing the recovered setpoints gave them to every candidate, also those that keep their own night. The next day's restoration then took the load for removed.

**Cost.** A read of such an opt-out compares each candidate with the fixed slots.

**Test.** `RestoredNightTest`.
