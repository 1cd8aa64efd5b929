# 1163: Two rounds of one run differed in one home's lookahead (D4's rest, open in part)

**Found by** the author of 0796.

**How it showed.** All homes moved a night load twice. Then 99 of 100 moved it back while they also moved a morning load. After midnight, that round minus the first was the last home's change.

**Cause.** The difference counts compare only with round 0 and with earlier runs, and the selection sketch covers whole plans.

**Fix.** The keyed hash of the lookahead in each reply became a whole `SelectionSketch`. `LookaheadGuard` compares a total with the run's last 16 lookaheads, and the checkpoint passes them to the next root.
The root rejects a move that fails this check, as it does for the counts. It requires half of `min_movers`.

**The full `min_movers` was built, and is not used.** Simulated `peak` runs of 200 homes, some with a car and long plans, one run per seed:

| long plans, seeds | required | fewest homes between two lookaheads: before, after | peak against the code before |
| --- | --- | --- | --- |
| 40, 4 | 32 | 27, 33 | +2% to +26% |
| 64 and 100, 8 | 32 | 32, 32 | within 1% |
| 34, 40 and 50, 18 | 16 | 14, 20 | equal in 16 runs; -0.4%, +3.4% |

Proving 32 homes takes about 39. With 40 long plans, a search can then hardly leave its first lookahead, which comes from the descent.

**Left.** Two rounds can differ in the lookahead of 16 to 31 homes. A new root does not know a round that was revealed but not committed.

**Tests.** `SubtractionTest.lookaheadsOfOneRunHideOneHome` is the former expected failure, also with a new root. `lookaheadsOfOneRunDifferInMinMoversHomes` now keeps 24 homes, and is an expected failure.

**Cost.** A reply has 8 more words, 64 bytes. A checkpoint has up to 1,080 more bytes per zone.
In 18 further runs of 200 homes, with cars that have two plans or charge only overnight, every peak was unchanged.
