# 1165: Three leaks that no protocol can close

Nothing was built for these. Each keeps its expected failure. Let m be `min_movers`.

## A first plan with the energy of its profile (1002)

In seed 931233, m is 2. The batch has homes 8 and 26, whose offsets have the energies e and 0. Move 1 W in one slot from home 8's plans to those of home 26. The energies are then e - 1 and 1, and the audit accepts the batch.
Both first plans state `CHANGES_ENERGY` in both cases, and the sum is the same. So the operator reads the same flags and the same load, and cannot infer e. Only the audit, which knows the plans, can tell the cases apart.
This differs from a revision that keeps its energy, which is common and which its offer states.

A protocol that opens the second batch, as it must for m late homes, and withholds the first, tells the operator which case it is. It then knows that one of these homes has exactly its profile's energy.
With a third late home that is batched beside home 8, it knows which. So a rule that satisfies the audit discloses a home's exact energy, which today is disclosed to nobody.

What remains is an operator who guesses right, for example that a home's default plan is its declared fallback curve. No flag can state what others can guess.

## The carry-over of an offline home (0792)

Three promises fix both sums, whatever the protocol:

- Totals are exact and readable. So the previous day's two results give the sum S of all changes after midnight.
- An amendment counts the waiting revisions of at least m connected homes, and carry-overs are revisions.
- An unreachable home is counted at its last committed plan.

If one home with a change c is offline and nobody else revises, the next day's total changes by exactly S - c. Hiding c takes m - 1 connected homes that are counted without their carry-overs, which breaks the second promise.
Nor can that be limited to the rare case. The home may have gone offline before its last move was committed, so not even it knows whether it has a change.
With 2% of the homes offline, nearly every next day would have m wrong homes per zone, and all below 2m carry-overs. The ledger cannot add S itself either: that breaks the third promise, and counts twice what a home has already sent.

## A `price` run that is repeated after a restore (0944)

Under `price`, each connected home takes its cheapest plan. With the same prices, the sum of shifts is therefore the sum of s(h) over the connected homes, in both runs, whatever the protocol. The two sums differ by s(h) of a home that is absent in one.

After the restore, take two histories: in the lost run home 0 was absent, or it was present. Let it be offline now. The ledger and all connected homes have the same state in both, so the repeated run has the same result.
If that result has all connected homes at their cheapest plans, the second history leaks. So it must keep m - 1 of them at costlier plans in both, also in the first, where the lost result could simply be repeated.
The same holds for all later amendments of the date. 0944 built such a rule, and measured its loss.
