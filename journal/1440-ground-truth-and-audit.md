# 1440: The simulator's ground truth, and its audit of combinations

**Problem.** The checkers resolved tokens with the members' own reader, so a wrong rule in a member was also the expected value. The audit compared pairs of totals and
up to four batches with coefficients of 1 and -1. The known leaks used a coefficient of 2, or more totals.

## What a token counts

| option | result |
| --- | --- |
| The member's resolver on a disk that loses nothing | Not independent. It also hashes every candidate under every splice |
| Restate the splice rules, and match digests | A second copy of the rules, with the same blind spots |
| Remove the masks from each reply, and add its delta to the plan of the polled token | Chosen. The simulated key agreement makes the masks computable. The checker needs only the promise: the result is a submitted candidate, and frozen slots have no delta |

All observers together take about a quarter of a seed's CPU time. A token that names another plan than its delta fails at the next reply or query.

## The search for combinations

The design's model tries the coefficients -2 to 2 on up to four totals. The audit instead gives the latest total the coefficient 1, takes the homes in random order, and cancels each
unless its equations contradict the earlier ones. That covers any number of totals and any rational coefficients, and 12 trials find a small remainder almost surely.
Each total and zone is a column of its own, so zones may change between runs.

The energy is one number, so free coefficients cancel as many homes as there are totals. Each distinct energy of a home is therefore an unknown of its own.

**Wrong guess.** "The energy of moves is exempt" was first modelled by ignoring what moves do to the energy. Two of 200 seeds then failed: 17 homes opted out of moves that had changed
their energy, and the one home with a new energy seemed to be alone, although the moves of the homes left out hide it. The audit now uses the true energies, and only a total with an update of the energy can end a combination.

## What the port found

- Revisions of the night alone counted as changes of the load, so 40 of them let an update show one home's change of the whole delivery day. The load of an update now ends at midnight.
  The same for moves would need a gate like the lookahead's, or a few movers on the day would block all moves of the night. That stays a limit.
- Two abstainers are too few for a coin (journal 1441).
