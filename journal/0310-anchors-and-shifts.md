# 0310: Building anchors and shifts

**Problem.** [0301](0301-late-plans-as-shifts.md) chose to record a plan as an anchor plus a shift, and to open offsets in batches. It left three
questions open. The options below were reasoned about, not measured.

## How an offset travels

| option | verdict |
| --- | --- |
| A second reply beside the move, with its own nonce domain | Rejected. The other option needs no such domain |
| **The offset replaces one move** | Chosen. An answer still has one reply, whose nonce is the iteration id. The home misses that one move |

The relay keeps the offset while later moves are released, so a holder tracks the last released nonce of each kind. The reply names its
holders and its anchor, and the member sends it again when those change.

## How a batch's members are counted

A batch needs `min_movers` offsets that change a home's energy, and none or `min_movers` that change the lookahead.

| option | verdict |
| --- | --- |
| Only masked counts per cohort, as for movers | Rejected. A cohort has about one latecomer, so its count names that home anyway. Splitting a group ([0311](0311-repeated-batches.md)) also needs a flag per home |
| **Public traits in each `Offer`** | Chosen. The operator learns whether a home's offset changes its energy or its lookahead, and whether the site is exposed. Holders still check the masked counts |

## A fresh run with enrolled homes

A second sum of the default plans would isolate a home that is in only one of the two.

| option | verdict |
| --- | --- |
| Ask every home to move back to its default plan | Rejected. The difference from round 0 would isolate the shifts of the offline homes |
| **The ledger stores the sum of the anchors per zone** | Chosen. A fresh run starts from that sum, with every token's shift set to zero |

The cost is that the root reports each batch's exact sum to the operator. A result of ledger format 4 has no such sums, and a zone's sum
cannot be split, so `--fresh` is refused for such a result and after the zones have changed.
