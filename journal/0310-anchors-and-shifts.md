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

## Measured afterwards

Two field runs of 40,000 homes on 13 machines ended at gaps of 0.00% and 0.06%, and 22 of 23 simulated ones within 1%. No part's own gain was measured.

- A subtracted batch was first reopened at once, up to three times. Making it wait for a fixed time also keeps later offsets out, and blocked exposed
  sites for over a minute; those now retry after a backoff. Seed 9113 on `measured` ends at 4.0%; that its last batch did not fit is a guess.
- A relay kept the move of an idle roll call, which was approved after the home had lost power. Moves are now void after a roll call.
- Giving the operator each batch's exact sum, for `--fresh`, costs more than journal 0301 suggested: R² is 0.29 for varying latecomers at 5,000 homes, against a target of 0.05.
- `moved_count` and the local costs follow the tokens, so they can differ by a few homes from the selections of homes that revised during the day.
