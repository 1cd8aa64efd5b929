# 2650: A replica that was upgraded alone stopped the others

**Found by** a model tester, who upgraded one follower of three from d1a85489. Both others exited within seconds.

**Cause.** The follower recovered from the old leader and had it commit the first entry of format 8. Nothing on the Raft port compared formats.

| option | verdict |
| --- | --- |
| Convert only once every voter reports the format | The replica would vote and lead with a state that it cannot read, and an earlier release reports no format |
| **Put the ledger format in the name of the replicas' gRPC service** | No report arrives, so the replica stays in recovery and neither votes nor appends. It holds for every later format too |

**Test.** `MixedReleaseTest`. **Cost.** `treeplan backup` needs the release of the running replicas, and says so. The others demote the waiting replica after a minute.
