# E11: failing backups, and a renewal that stopped the service

**Found by** model testers of the operator's tools and of the ledger.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `backup` failed during an election and suggested `--allow-stale` | One attempt | It retries for 30 s while a majority runs Raft, and after a failed copy. Without a majority it still fails at once | `LeaderFaultTest.backupWaitsForAnElection` |
| Over a slow link, `backup` called a healthy log corrupt | The source streamed its preallocated open segment while Ratis wrote to it, so zeros preceded later entries | It reads the segment at once and sends only the complete entries. Recovery shares the transfer | `LeaderFaultTest.copyIsIntactIfCommandsAreCommittedBetweenItsChunks` |
| After `enroll renew` as root, the service could not read its key | The atomic replacement belonged to root | A PEM file gets the owner, group and mode of the one that it replaces, before the rename | `ServiceUnitIT.servicesStartAfterTheAdministratorRenewsTheirCertificates` |

Keeping the owner in every atomic write was rejected: whoever creates a file in a shared directory first would receive root's tokens.
The renewal test detects the bug only if it runs as root. **Cost:** the source holds its open segment in memory during a copy.
