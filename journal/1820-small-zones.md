# 1820: Small zones

**Problem.** Transformers have 20-400 homes, and no node below 1,000 was enforced. In a city of 40,000 homes, `solve --grid` exited with 0 and left 62 of 341 overloaded.

## Which k a zone has

| option | result |
| --- | --- |
| k in proportion to the size, 32 per 1,000 homes | Not built. A home could not tell from its floor whether its street is protected, and a zone of 400 would need 13 waiting homes for an update |
| **N below 1,000 homes, otherwise the run's** | One comparison per home: its floor is at most N |

A small zone has one cohort, because each costs three holders, and is never drawn again: it would get the same members. Before, a cohort of 20 would have forced new keys on the whole run every 8 openings.

## Homes with a higher floor

They take part at the nearest node of 1,000 homes that has 64 of them. Below it they count at the public profile. I first used the shape of round 0. It has the evening peak that the run then removes
(101 against 34 MW), and only an amendment knows it, so the same node would have had other limits in each run of a date.

The last homes, too few for any zone:

| option | result |
| --- | --- |
| Deselect a node, as before | One unlisted home switched off a feeder and its substation |
| Leave them at their profiles | They never get a selection |
| Borrow homes from small zones | Splits zones, which an amendment cannot do |
| Join the zone with the highest limit | A model tester's 35 homes landed in the sibling feeder, whose exported peak was 222 instead of 195 kW |
| **Join the zone that falsifies the fewest totals, and subtract their profiles there** | Their own feeder stays exact. An unlisted home is not subtracted, since it may be there |

The ledger must know the floors to form zones. A host compares its own with the ledger's in the lookup that it makes at every start, so an edited `host.json`, an upgrade and a restore need no further path.

## The size of a split at k = 5

The audit's fewest homes in any combination of a date's totals, in zones with k = 5. `RANDOM_DATE` seeds 9000-9199, each with small zones; those that are repeated to check determinism count twice.

| homes on each side of a split | 2 homes | 4 | 5 | more |
| --- | --- | --- | --- | --- |
| 5 | 2 | 5 | 127 | 74 |
| **8** | 0 | 1 | 95 | 113 |
| 12 | 0 | 0 | 81 | 127 |

With 8, no combination left fewer than 4, where I5 asks for 2. With 12, a repeated change would wait in every zone below 24 homes, so 8 stays.
The audit itself was wrong at first: it took the approved changes of all zones as one sum, with the k of its first mover.

## Who reads what

A reader gets the totals that the old rule would select among the enforced nodes. In an amendment, a node that divides a group published before is withheld too, because frozen slots would give the part.
Three leaks remained after that. I found that a `--reduce` cap went to every home with the request. A model tester read a node's total from `cost[0]`. Both are fixed.
A model reviewer noted that two rounds can differ by one zone's five changes. Withholding such rounds would break I4, and waiting for 32 changes would end updates in a village, so the manual and the page state it.
