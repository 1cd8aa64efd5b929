# Plans for the next run replaced a backup at once

Found by a model tester of the clients. `PlanStore` dropped the reservation of a date's first version, so that a home has a plan. After a lost disk the home has one, from the backup,
which the store does not know. `PlanEditor` now decides, and sees both.

Test: `LostDiskTest.plansForTheNextRunLeaveTheBackupInForce`, seen failing.
