# Resolving a token by value: splices

**Problem.** A token is a digest of the counted values. Without frozen slots those are a candidate, and the host finds it by hashing its stored plan sets.
Three cases make the counted curve depend on history: frozen slots keep what was counted before, a late home keeps its profile in the slots that were frozen when it joined,
and under prices a short plan's move leaves its lookahead as it was. The host must be able to resolve every token that it has sent, also after a crash.

| option | cost |
| --- | --- |
| Store each counted curve before its token is sent | One fsync per move, on the critical path of every iteration |
| Have the ledger return the tokens of all earlier runs, and replay the deltas | What 61810fa6 did. It needs every earlier plan set, so a lost disk stayed unresolved even after a resubmission |
| Store what the candidates do not determine, once | One write per home, amendment and revision. None in a first run |

**Choice.** The last. A counted plan is linear in the candidate: its own unfrozen slots, optionally its morning again, plus a fixed vector. That vector and the shape of the map are a `Splice`.
All moves of a run share one. The splices of round 0 and of moves from a default plan follow from the plan set, so 1,000,000 homes in a first run write nothing.
After a lost disk, the splices that continue the backup's plan are derived in the same way. A seeded test mixes plan lengths, costs, growing freezes and restarts, and checks that each token resolves to the sum of its deltas.

A member holds its answer until the write is synced. Answering with the status alone was the first idea, but an update follows its roll call within milliseconds, so a reviser would have missed the first attempt each time.

**Short plans under prices.** An update repeats the change of the morning in the lookahead under every cost; only a move under prices does not. Leaving the lookahead unchanged in updates too looked simpler,
but a home that leaves its profile must repeat its morning. In a sum of both kinds, lookahead minus morning would then be the morning change of the few revisers.
An opt-out therefore has two targets, one for the move and one for the update.

**Local costs.** At first a candidate with the counted power kept a home active whatever it cost, which left the round's local cost stale and unreported.
Now such a home waits, and an update without a changed part needs `min_movers` members. Its instruction stays `selection`, because its power is counted. Only the moved flag can be stale: a new default plan makes no home wait.

**Per poll,** a member computes at most three SipHash values of 9 bytes and reads no file. Digests, checksums and novelty are computed for a candidate when it is first chosen, and novelty again only after a seen total has added a plan.
