# 1901: Deputies hold a mask, not the total

**Problem.** Three deputies read a round before the ledger recorded it (1600). If the leader then failed and one home went offline, a deputy's copy minus the next total was that home's plan, and the homes did not know the first total as seen.

| option | why not |
| --- | --- |
| Record first, deposit afterwards | A faulty root's round is then recorded and lost, which deposits exist to prevent |
| State the limit | Three more homes per round could isolate a named home |
| One mask per deputy | Three masked copies of every zone's total in the ledger |

**Choice.** The root adds a one-time pad to the round, gives the sum to the coordinator, and seals the pad's 32-byte seed to the deputies. Checksums are linear, so the coordinator knows what the pad's checksums must be, and the deputies verify those.
A deputy never gets the masked round. The operator asks for the seed only after the record. The checkpoint is encrypted under the same seed.

It also saves two of the three calls to the root. The operator and a deputy together could still read the total early; the operator and the root always could.

**The audit** had three gaps. Each new check has a mutation that it detects:

| check | mutation |
| --- | --- |
| A deputy receives no vector; the deposit is masked; its seed is not sealed to the operator, and not requested before the record | Four in `PrivacyMutationTest` |
| No two pads share a seed | `detectsConstantPadSeed` |
| If the homes behave alike on two dates, the second round 0 follows from the first | `ReserveTest.aRepeatedDateHasTheSameRoundZero` shifts the reserve by one home |

The last is a rank test. A search for small remainders would need 119 dates to notice a random reserve. It cannot run in the random scenarios, where absent homes change round 0 legitimately.
