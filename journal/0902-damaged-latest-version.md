# 0902: A damaged opt-out or revision repeated a load

**Found.** A model tester of the clients. After one bit of an opt-out's file flipped, the home returned to the committed plan and charged again, while `GET opt-out` was true.

**Cause.** Without a latest version, the host served the committed plan unchecked.

**Fix.** A record whose version is gone stays the instruction, with its setpoints, until new plans arrive. Before midnight there is no record: the counted plans stand in, and the opt-out's
own file reduces them to their default plan.

**Cost.** Until the home submits again, neither an opt-out nor an amendment changes that record.

**Test.** `DiskErrorTest.aDamagedOptOutStaysInForce` and `aDamagedRevisionKeepsItsInstructionUntilNewPlansArrive`.
