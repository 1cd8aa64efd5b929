# 2980: A new leader took every home that it had not polled for a slow one

**Found** by reading the leader's timelines, at 16,000 homes and in a run of 1,000,000 with the leader killed (ef238223).

**Symptom.** The first sweep after the takeover awaited every home and took 15.5 s, against 4.7 s for an unawaited one.

**Cause.** `slowCount` was the active homes without a prompt answer to this coordinator. A new one has polled only the role candidates and the samples, so it reported about 90% as slow.
The homes of a gateway that died during a poll also counted as slow, and as absent after 8 s, until a sample happened to include them.

**Fix.** The count is extrapolated from the homes that this coordinator has polled. A poll that loses its gateway is cancelled for that gateway's homes.

**Tests.** `CoordinationTest.aNewLeaderDoesNotReportUnpolledHomesAsSlow`, `CancelledPollTest`.

**Gain.** In the next run of 1,000,000 with the leader killed (e5172ad0, another seed), that sweep was not awaited and took 5.8 s.

**Left.** A home is also slow if its latency is over 300 ms and 2-4 times its gateway's median. In one first sweep of 1,000,000 homes that held for 25%, although 92% were summed; presumably their processes were queueing.
The search did not await them there, so I left the rule.
