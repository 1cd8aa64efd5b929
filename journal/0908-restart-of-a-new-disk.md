# 0908: A restart made a new disk's slots those of the lost one

**Found.** A model tester of the clients. A new disk served the default plan offline, restarted and connected. The backup then erased that charge, and the car charged again.

**Cause.** The backup replaced every slot before the running process began to serve.

**Fix.** The record has the slot in which its disk got the day's first plans. If that follows the round's cutoff, the counted plans were on another disk, and the backup replaces only earlier slots.

**Not chosen.** Storing each process's first slot cannot tell a restart of an old copy from one before the copy was made.

**Cost.** One field in the record.

**Test.** `LostDiskTest.aRestartKeepsTheSlotsThatANewDiskHasServed`.
