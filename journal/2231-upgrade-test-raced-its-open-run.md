# 2231: The upgrade test raced with its own open run

- **Found by** CI.
- **Showed as** `planned_dispatches` of the next date differed after a start on stored data, once.
- **Cause:** the fixture has an open run for that date. About 4 s after the start, its round 2 reaches the homes and rightly moves their loads. Polling the instruction reproduced all ten differences with CI's values. The three suspected causes (a race with the first planning pass, a changed digest, a restored backup) were not this failure.
- **Fix:** the test compares all of `/devices` before the replicas start, and again after it, then without the open date only for a home that the run has moved. The first planning pass now precedes HTTP, for up to 10 s.
- **Test:** `FeaturesUpgradeIT.storedDataOpensAndOpenRunContinues`. `backupArchiveRestores` compares everything on connected hosts.
- **Cost:** a start waits for one planning pass.
