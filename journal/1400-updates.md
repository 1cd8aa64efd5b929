# 1400: How the coordinator runs an update

**Problem.** Batches needed held offsets at the relays, a ledger record of every released group, subtraction and stored batches.
With one counted plan per home (journal 1280), an update is a single sum, and the coordinator only has to choose its members.

| question | choice | why, and what was rejected |
| --- | --- | --- |
| Does a relay keep an update's reply for the next attempt? | No | An update awaits its members anyway. Held offsets needed a second basis, second nonces at the holders, and a count of the sums that had them |
| When is the rule checked again? | Once, after the masks have been forwarded within each pool | A cohort can also drop out in that step. Forwarding opens nothing |
| Does each part leave out its own k homes? | The load's split counts toward the other parts' | Every mover changes its load, so that split is a uniform one of each other part. Separate splits would leave 64 homes out of a repeated round 0, and a zone of 64 to 95 homes would get none |
| How large is a split if k is small? | At least 8 on each side | Two splits of 10 homes into 5 and 5 are equal with probability 1/252, and then a single absent home is their difference. With 8 and 8 it is 1/12,870 |
| How does a holder tell an update from a move? | By a masked count in the replies | A flag from the coordinator would let it open a small move's statistics, or moves without an anonymity count, by calling them an update |
| What if a device states other parts than it has masked? | The statement is part of the reply's basis | Otherwise one flipped bit makes the holders refuse its zone's update in every attempt |
| Which updates are repeated for a few missing homes? | All, for three attempts and 2.4 s | The rule of round 0 needs no knowledge of the gate. If that fails and the rest cannot be opened, the next selection omits the missing homes |
| How is "one change once per root" kept? | A set of members per epoch, cleared by new plans but not by a restart. A root that has opened an update is the last choice for a later epoch | An id of the change would tell the operator which revisions are equal. A root that rejects an update is replaced, which saves a rule for half-opened ones |
| How is `waiting` kept true across commits? | A report is stored with the nonce of its committed token. For a later token the working status decides, and the home is polled again | Round numbers race with polls in flight. Before a run closes at convergence, one roll call asks the homes that have revised since the last round |

A root still opens the same change twice if a home changes other candidates between two updates, or if it is elected again under a new leader.
