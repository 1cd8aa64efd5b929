# A18: a grid change was accepted and ignored

**Found by** model testers of results, histories and privacy. After a feeder got a new parent, an amendment published 1,580 kW for a real 3,181 kW.

**Causes.** The amendment copied the base's tree. A reopened fresh run skipped the check of its zones, and a reconfiguration was validated against the grid that it replaced.

**Fix.** A continuing run uses the current tree. `ZonePlacement` puts each zone of the base into it as a whole, and finds the nodes whose homes that
does not match. Those are listed as not enforced. They keep their limit for their earlier homes, because otherwise one home that moves house would lift the limits
of two feeders. Reopened fresh runs are validated like new ones, against the new grid.

**Test.** `ChangedGridTest`; all three cases failed before.
