# 0903: An old disk's revision overrode a counted default plan

**Found.** A model tester of the clients. An amendment counted a home's second revision at its default plan. With a copy of the disk from after the first revision, the car charged again.

**Cause.** Plans are outdated if they precede the run that made the token. The host took that run from the token's shift, and a default plan has none, so it compared with the first run.

**Fix.** The ledger also reports which run counted each anchor, and the later run decides.

**Not chosen.** The reply's earlier tokens omit amendments before the delivery day.

**Cost.** 4 bytes per agent in an amendment's tokens, and one pass over each ancestor's.

**Test.** `HostHistoryTest.aCountedDefaultPlanReplacesAnEarlierRevisionOnAnOldDisk`.
