# 0706: Wrong clocks at an offline host

**Found.** A model tester of the clients; see [0521](0521-wrong-clocks.md).

**Cause.** The count of elapsed slots was stored only every 10 minutes, for one date, and not on shared hosts. Nothing revisited a request under a fast clock.

**Fix.** `HostClock` stores a time once per slot, and an offline process continues from it. When the ledger's time first arrives, `ClockWatcher` applies
each request again that had fixed future slots.

**What failed.** Storing the ledger's time alone let a fast replica override a correct clock; it is now the earlier of both clocks. The first correction
also lost the setpoints before a late plan's start. A model tester found both.

**Still open.** A host that was off and restarts offline with a stopped clock has exactly the inputs of one that restarted at once, so no rule can serve both
until it connects. Refusing offline requests would break the promise that they are stored. Redating them by the monotonic clock on reconnection was not built:
a suspended machine looks the same, and would have its true past rewritten.

**Cost.** Two fsyncs per slot.

**Test.** `WrongClockTest`. `anOptOutUnderAStoppedClockRepeatsNoLoadOfTheDowntime` is expected to fail.
