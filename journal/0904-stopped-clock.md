# 0904: An offline opt-out under a stopped clock has no fix

**Found.** See [0706](0706-stored-time.md). The selection charges at 02:00, and the default plan at 18:00. The host stops at 01:00, starts offline with its clock at 01:00, and receives an opt-out.

**No fix exists.** In execution A the host was off for nine hours, and the car has charged. In B it restarted at once. Its disk, both its clocks and the request are equal, so its response and its instruction are too.

| response | A | B |
| --- | --- | --- |
| 200, charge at 18:00 | Charges twice | Correct |
| 200, charge at 02:00 | Correct | Ignores a confirmed opt-out |
| Refusal | Breaks the promise that an offline host stores requests | The same |

Both executions can stay offline past 18:00, so no later correction suffices. A correction on reconnection is not safe either. Let A connect at once, at 10:00, and let B's virtual machine be paused until 10:00.
The inputs are still equal, and dating the request at 10:00 would leave B's car uncharged.

**Test.** `WrongClockTest.anOptOutUnderAStoppedClockRepeatsNoLoadOfTheDowntime` is A, and is expected to fail. `anOfflineOptOutBeforeAPauseLosesNoLoad` is B: the same steps with the other assertion.
