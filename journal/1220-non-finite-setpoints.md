# 1220: One NaN dropped a whole series of setpoints

**Found by** a model tester of the clients, as a lead. A plan whose payload had one `NaN` in `P_deferrable0` got 200, and its schedule had no such setpoint in any slot.

**Cause.** The parser accepts `NaN` and `Infinity`, which Python writes, and the payload is stored with them as strings. An array with a string was no series.

**Fix.** These three strings are gaps, like `null`. The payload is stored as before, so plans that are already stored get their setpoints too.

| option | verdict |
| --- | --- |
| Refuse the plan | 25b67d8 accepts it, and a client that reads only `payload` gets a correct result |
| Only read the value as a gap | Built. The checks took a gap for 0 W, so a revision with a `NaN` in one candidate's elapsed load got 400 |
| **Also compare no device in a gap** | Chosen. The power is still compared |

**Cost.** Two candidates of a revision are not compared by device if that device has a gap in the fixed slots. A move between them that a battery hides in the power then passes, also for `null`.

**Test.** `NonFiniteSetpointsTest`. `aNonFiniteValueOmitsOnlyItsSlot` failed before the fix, and `aGapInOneCandidateIsNoMove` with the second option.

**Undone.** A model tester of the fix sent `null` wherever a device was off. Every changed slot then had a gap, so a revision repeated a load that had run under solar power. A record stores both kinds of gap as `null`, so they cannot be told apart there.
The old bug was milder. `aNonFiniteValueOmitsOnlyItsSlot` is an expected failure, and `nullForAnIdleDeviceHidesNoMoveUnderSolarPower` guards the regression.
