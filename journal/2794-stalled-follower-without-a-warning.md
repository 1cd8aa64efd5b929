# 2794: `status` did not warn of a follower with a stalled disk

- **Found by** a model tester, as a lead.
- **Cause:** a replica's health came only from its Raft role.
- **Fix:** a replica that has synced none of its pending entries for 5 s says so, and the listing warns. It keeps its vote.
- **Tests:** `LeaderFaultTest.followerReportsItsStalledDisk`, `ReplicaWarningsTest`.
- **Cost:** two index reads every 100 ms.
