# 0312: Frozen slots from earlier tokens

**Problem.** No delta of an amendment has frozen slots, so a home is counted there at its earlier values, although its token names new plans.
Its selection must still add up to the round exactly. The options below were reasoned about, not measured.

| option | verdict |
| --- | --- |
| Store a copy of the plan set that is aligned to the counted values ([0231](0231-joins-during-the-day.md)) | Rejected. With anchors, the copy would need a derived default plan |
| Keep the earlier token in the ledger only for homes whose plan set changes | Rejected. It misses a change of index within one set |
| **Derive the values from the home's tokens in the earlier runs** | Chosen |

Let w(t) be the anchor plus the shift of token t. A home's counted plan is w of its current token, plus one term per run of the chain:

    w(token at the run's start) - w(token at its end), in that run's frozen slots

A first run with frozen slots starts from its tokens of round 0. `Inheritance.listEarlierTokens` lists the tokens, and `SelectionReader` adds the terms.
Hosts store only submitted plan sets.

**Cost.** The ledger keeps an ancestor's selections as long as those of the run that continues it. A home needs all plan sets of that chain: one that has lost an
earlier set reads as unresolved if it then moves, because the backup that it inherited no longer applies.
