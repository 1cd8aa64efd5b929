# Delayed messages of an evicted layout

**Problem.** Of 100,000 simulator seeds at 16917c0, seed 27824 failed `PRIVATE`: a join batch's delta was "not the sum of
its 14 replies". The 20,000 seeds that had been run after the scaling changes did not include it.

**Cause.** An agent caches its tree roles for two layouts, and the roles remember which iterations they have executed.
Any message created the roles of its layout, so a delayed one could evict those of a newer layout. In this seed, a
collector that had not crashed executed a join again, 0.6 s later. Its members refused the repeated poll, so it listed no
replies, and the audit compared the root's retransmitted batch with that empty list.

Wrong guess: that partial reports had produced a wrong total. The batch had 18 replies and had passed the same check
twice. Nothing was opened and no total was wrong. But the same eviction could discard the current layout's mask keys, and
a holder's guard against a second list.

| option | verdict |
| --- | --- |
| Let the audit keep the first list | It would hide the repeated execution |
| Accept only the two highest layouts | A new root may resume from the checkpoint of an earlier layout |
| **Only an iteration newer than all that the agent has seen creates a layout's roles** | Chosen. Iteration ids also grow across takeovers |

`HostedRunTest` replays three layouts: the relay executed iterations 1, 2, 3, 1, 2, 3 before the change and 1, 2, 3 after
it. With the audit unchanged, the same 100,000 seeds have no `PRIVATE` failure, and 53 instead of 63 `LIVE` failures,
which is within noise. Six standard-fault runs at 40,000 agents took 1.33-1.59 s to 1%, alternating with 1.28-2.05 s at
1042874; their final gaps after 12 s were 0.42-0.53% and 0.35-0.80%.

**Limits.** An agent that crashes still forgets its iterations. Once a new root has recreated an evicted layout, a duplicate
of the fenced epoch can execute again in another lane; members that have not crashed refuse it. A join that is running
during a redraw can lose messages to the rule, which cost 3 of 2,788 successful join attempts in 1,000 seeds (0082).
