# 2550: An earlier cap was not restored beside an infeasible reduction (Q4)

**Found by** a model tester ([2470](2470-earlier-cap-beside-infeasible-reduction.md)). Revisions exceeded a met cap by 1 kW, and amendments moved up to 94 kW more into it.

**Cause.** All slots of a limit share one summed shortfall. Moving load from the cap into the infeasible period gains nothing, and any overshoot raises the sum, which the ledger refuses. An exceeded slot was bounded only by the worst shortfall, 5 MW.

**Fix.** Only an amendment's first round with an update may raise the cost, so the cap is restored before that round. `CapRestoration` gives the ordinary search a problem without the missed caps. Its best total becomes the first round, and a new loop continues under all limits.
An amendment also makes no slot's shortfall worse, instead of only the met and the worst ones.

| option | outcome |
| --- | --- |
| A cost term for met caps | Not built. It needs stored state, and changes the cost that the ledger, the API and the history checker share. It alone would restore a cap in a later run |
| Count violated slots first | Not built. An infeasible reduction would meet a few slots instead of maximizing the average |
| Lower an infeasible cap to what it reached | Not built. Both caps are then tight, and share the next revision |
| Restore every limit's met slots | Not built. It would move load into a transformer's worst slots |

**Test.** `EarlierCapTest`: the total's and a node's caps, rolling and ordinary. Its 4 seeds fail without the fix, and 20 pass with it. It replaces two tests of `RollingAmendmentTest`, whose requests lacked the caps' records.

**What remains.** If the amendment that counts the revisions cannot restore the cap, for example because homes are offline, later ones keep it from rising, but restore it only where the summed shortfall allows. `EarlierCapTest.isRestoredOnceHomesCanMoveAgain` is expected to fail.

**Cost.** One more seen total in such an amendment. A later update that raises a missed slot now waits for the next amendment. Neither was timed.
