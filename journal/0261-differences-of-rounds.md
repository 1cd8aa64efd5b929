# 0261: No two rounds differ in a few homes

**Problem.** Two published totals had differed in 4 homes. The threshold held per sum, but the root commits only when the cost
allows, and by then later sums can have undone most moves. The cover of a join is undone in the same way.

| option | verdict |
| --- | --- |
| A home never returns to a plan, as in amendments (0207) | The search needs returns. Not built |
| Members count whether they differ from the last round | Needs their committed token, is wrong for late replies, and covers one pair of rounds. Not built |
| A random projection that estimates the distance | Needs a margin of two, which withholds most rounds of a small roster. Not built |
| One public bucket per home | Tells the root who moved. Not built |
| **One secret power of two per home and load, in 8 words** | The non-adjacent form of a difference is a sure lower bound |

The sketch adds 64 bytes to a reply. It counts as part of the token's blinding, so the ledger is unchanged. By an estimate of the
collisions, it takes about 39 changed homes to prove 32. A single iteration after a round needs no proof, so exactly 32 movers
still commit. The reserve's deferred round counts as published only for the next deferred one; otherwise a total that is never
published could block the final one.

**Limits.** The bound saturates near 85, so it enforces at most 64. A checkpoint keeps 256 sketches, shared by the zones. The
sketch does not count the lookahead's movers separately. The audit compares all pairs of rounds of the whole roster.
