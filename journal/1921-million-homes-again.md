# 1,000,000 connected homes, again

## The questions

1. At 1,000,000 homes, the [last first answer](1581-million-homes.md) came after 52 s. We suspect the homes' own queries, poll requests and retries, which one machine does not
   overload in the same way. With those [removed](1920-prefetched-replies.md), which step takes longest? A smaller cluster has other timeouts, and the same number of probes on fewer gateways.
2. Does the final code meet the targets with the leader killed, with a gateway killed, and when all homes reconnect?
3. Do 40,000 homes on one-core machines end with exact sums and a valid history after a partition and a power loss of all replicas? One machine cannot lose unsynced writes.
