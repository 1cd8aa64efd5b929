# 0906: `at_start` cannot always be true (rest of E4)

**Found.** [0710](0710-few-homes-miss-round-zero.md) added two conditions to the guide's sentence. That hid a broken promise, so the sentence of 25b67d8 is back.

**No fix exists.** Take two executions that are equal until a home gets its receipt. In one, all homes stay connected. In the other, all the others fail before the start, so a total with this home's plan would reveal it.
The receipt is the same in both. `at_start` is false in the second, unless privacy is broken. Every other value is false in the first, where the run has neither started nor ended and the ledger answers.

The same holds for a connected host whose answers are lost until the cutoff, since no step may wait for one agent. A longer wait for round 0 only moves that bound.

The home is not misled for long: its instruction is a `recommendation` or its default plan, and `counted_as` says how the run counts it.

**Test.** `HostHistoryTest.aConnectedHomeIsCountedAsItsReceiptSaysIfTheOthersFail` is expected to fail.
