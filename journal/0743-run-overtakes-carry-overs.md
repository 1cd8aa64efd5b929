# The next day's run overtook an amendment's carry-overs

**Found by** a model tester of the clients. With 1,500 agents per host, a run that opened 1 s after the amendment published 3.7 MW for 16.4 MW.

**Cause.** A host revises the next day's plans one agent at a time while it stores the round. Its members joined meanwhile with their old plans.

**Fix.** A host loads a run only after its pending updates of rounds.

**Limit.** A host that learns the amendment only after it has loaded the run still sends its carry-over as a revision.

**Test.** `PendingCarryOverTest`, which failed before. **Cost:** the run waits for such a host until its start, after which its homes are late.
