# D3: revisions that were taken back revealed another

**Found by** a model tester of privacy. 40 homes revised and 39 reverted, so two totals differed in one home.

**Cause.** The ledger forgot a batch once it was committed, although the sum of its reversal is known.

**Fix.** An offer's id is now a keyed hash of the new default plan XOR one of the anchor, with a field for the energy and one for the lookahead. The ledger keeps
the committed groups. `OfferHistory` finds the offers that cancel against earlier ones. They hide nobody, but `min_movers` new offers hide them. Alone, those that undo
the same groups are opened if they leave none or `min_movers` of those groups' homes.

| option | verdict |
| --- | --- |
| Sketch the anchors for the guard | The operator reads a batch's sum before any round |
| Keep every home's id of round 0 | Three quarters more state per run |
| Open only the reversal of a single batch | Landed first. A model tester of the fix showed that 240 homes that go from plans A to B, C and back to A were never counted |

**Cost.** If 59 of 60 homes take a revision back, they stay estimates until `min_movers` others revise. Counting them would reveal the last one. The ledger keeps
up to 1.7 MB per run. The operator learns whether a home's energy or lookahead equals an earlier one of that date.

**Open: carry-overs.** Their sum follows from the previous day's totals, yet they count toward `min_movers`. These options were reasoned about, not built. If they do not count, the
next day omits all moved load. If they are opened only among themselves, each home that is missing reveals its shift, and nobody can tell whether one is
missing. Always omitting `min_movers` of them is sound, but leaves that many estimates after every amendment, and all of them below twice that number.

**Tests.** `BatchRuleTest`, `SubtractionTest`. The script of the reverted revisions holds.
