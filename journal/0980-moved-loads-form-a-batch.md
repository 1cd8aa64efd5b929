# 0980: Moved loads were never counted (journal 0791, third fix)

**Found by** model testers of the core and of the clients.

**How it showed.** 240 homes moved their default charge from the evening to noon. No amendment counted that, and a cap counted as met at twice its value.

**Cause.** A batch needed `min_movers` changes of energy. Dropping that rule was unsafe, since nothing noticed moves that undo a batch for all homes but one.

**Fix.** `min_movers` offsets that all keep their energy are a batch, and `LoadSketch` covers anchor plus shift. Each home adds a keyed *linear* hash of each delta, modulo 4093, to one of 72 secret buckets.
It needs no state, and batches still commute with moves. The ledger stores the buckets of offsets and of moves for each revealed total (`LoadGuard`).

A total needs as many differing buckets as `min_movers`, or as its batches alone change, or none. The second case lets a batch of exactly 32 homes pass, which changes about 26 buckets. It also means that only so many homes are proved there.

| option | why not |
| --- | --- |
| Hash anchor plus shift in the existing sketch | Not built. That hash is not linear, so an offset's term would depend on the shift with which it is later committed |
| One term for the anchor, and candidate minus reference for the shift | Not built. Equal loads get different sketches while anchor and shift are of different plan sets |
| Only the difference counts | They omit absent homes and the rounds of the same run |

The sketch alone left 9 of the 14 cases of `MovedLoadTest` failing.

| how it showed | change |
| --- | --- |
| 59 of 60 homes kept their selected night slot. That total was withheld, so the batch was counted with the old shifts | The root repeats the revised moves while random homes take their default plans |
| `trimMoves` dropped a pool of revised homes, which `RevisionPolicy` took as approved | The same retry |
| A first run subtracted the batch and committed the moves that undo it. The operator knows both sums | The guard also checks a total with the subtracted batch. A home makes no move that only undoes its uncounted offset |
| With a frozen morning, two results differed in one home's evening | A difference flag needs another shift *and* another load, so hosts also get round 0's anchors. A part of the total that equals an earlier one is permitted |

**Cost.** A reply has 24 more words, 192 bytes. The ledger stores up to 384 bytes per zone and revealed total, for at most 256 totals. Homes that take their default plan can pay more.

**Left.** A fifteenth case had exactly 32 of 120 homes revise twice. The older sketch cannot prove 32 of 32 shifts, so their second shifts stay uncounted (`MovedLoadTest.countsASecondRevisionOfExactlyMinMoversHomes`).
A new root does not know the sketch of a subtracted batch, and totals of ledger format 5 have none.

**Tests.** `MovedLoadTest`, `LoadGuardTest`, the three former expected failures, and two restored cases of `SubtractionTest`.

**Why the fix stays.** A model tester found two regressions that are open: homes that go to their default plans can break a cap, and a first run withholds a batch in which barely `min_movers` homes change. The first
has an exact total and the second a warning, and neither leaks. Without the fix, the first one's trigger reveals a home's change, and every moved load leaves a wrong total.
