# 2270: A fast clock, and a delayed message (M14, M15)

A model tester's `charge_now` stayed two hours late after the host's clock was corrected. Entries now say whether their time is confirmed, and the planner corrects them first, also after a restart. Test: `DeviceRevisionsTest.anEventOfAFastClockIsCorrectedAlsoAfterARestart`.

A delay of 1.2 s on the ledger's link turned a sampled meter slot into a gap, because each message set the host's clock. `LedgerClock` now absorbs a step back of up to a minute by running 10% slow.
Keeping the highest offset was simpler, but would never follow a ledger whose clock is set back a little. The cost is that such a correction takes ten times its size. Test: `LedgerClockTest`.
