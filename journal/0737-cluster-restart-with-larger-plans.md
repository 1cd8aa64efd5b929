# `cluster` did not restart with larger plans

**Found by** a model tester, as a lead. A restart for a new date failed with "300000 W exceeds the agent's power_limit_watts of 100000; check --unit or --scale".

**Cause.** The launcher derives each power limit from the plan file, but wrote it only at the first start.

**Fix.** A restart raises the stored limits. It lowers none, because stored plans may need them.

**Test.** `ClusterCommandIT` restarts with a plan of 300 kW, and failed before. **Cost:** none measured.
