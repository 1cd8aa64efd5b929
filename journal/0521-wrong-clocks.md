# 0521: Requests under a wrong clock

**Found.** A model tester of the clients. At a disconnected host, a fast clock overwrote future slots of a revision for good, a slow one repeated a
load, and either misplaced `?next_run=true`.

**Cause.** The local time was stored in the alignment and in the reservation.

**Fix.** A repeated revision is aligned again if its alignment reaches past the current slot. A reservation is never before a known run's opening, and
is lowered once the ledger's time shows it to be in the future. A home stores its count of elapsed slots every 10 minutes, and only the ledger's clock
lowers it.

**Still open.** With a slow clock and no connection, a host cannot know the slots that elapsed while it was off.
`ElapsedSlotsTest.anOptOutUnderASlowClockRepeatsNoLoad` is expected to fail.

**Test.** `RevisedPlansTest.aRepeatedRevisionRepairsWhatAFastClockHasOverwritten` and `aReservationByAWrongClockAppliesToTheNextRun`.
