# 1900: An opt-out's energy, novel plans in a split, and three seeds

## The energy of an opt-out

**Problem.** I5 exempts only the energy of moves, but an update also exempted that of an opt-out (1603). If 100 homes opted out and one had moved a charge past midnight, the update showed that home's energy.

| option | why not |
| --- | --- |
| Keep it, since the opt-out is also proposed as a move | An update's members are named and a move's are not. It is also a change of a binding invariant |
| A smaller split for the energy, 8 of 40 | Two such splits differ in fewer than 8 homes with probability 0.4% |
| Let an amendment accept opt-outs as moves at any cost | A second way to raise a date's cost. Not built |

**Choice.** The exemption is gone from the member and from the audit. **It costs opt-outs of long plans.** With 1, 20 and 64 that take a charge back from after midnight, beside 70 others, at most 33, 52 and 32 homes wait (`LookaheadUpdateTest`).
In the earlier test, two fifths crossed midnight: of 100 and 130 opt-outs, 100 and 89 now wait instead of 17 and 16, because neither group has 64 homes. They follow their default plans and are reported.

## Novel plans stay in a split

**Problem.** Ten large revisions among 54 of 1 W need a split, which left about half of the ten out, in each update of a stream.

A first attempt drew among the homes that are not novel *in that part*, and broke I5 (1702): leaving out 32 of 33 is no random split for another part that counts on it.

**Choice.** The pool of a split omits only homes that are novel in *every* part that they change, and only if one of these holds:

1. The pool has twice the split's size. Then it is the old rule on a subgroup, and novel plans on top can only add to a remainder.
2. The pool has all members that are not novel. Then in each part, the movers are n novel plans and a uniform subset of all others, together at least k. If n is at least k/4, no combination has fewer homes. Otherwise more than 3k/4 random homes stay in and k stay out.

A home that lags behind the seen totals is only assumed to be novel, so the split is void if a kept home replies otherwise.

**Wrong guess.** That case 1 would do. An update opens as soon as 64 homes wait, so in a stream the pool never reaches 64.

## Seeds

| seed | cause | fix |
| --- | --- | --- |
| `RANDOM_DATE` 4200 | After a restore, 29 revisions changed the energy and 27 opt-outs were exempt. Neither group had the 32 homes of a split at k = 16, although 51 changed their energy | The exemption's removal |
| `RANDOM_GRID` 720327 | The checker kept 64 polls per home. A home that was paused for 65 s answered an older one. The product was right | The checker keeps every unanswered poll |
| `RANDOM_ENROLLED` 810106 | A home lost its short plans, and submitted long ones with the same day. The token then resolved to a long candidate, and the selection showed a night that no round counts | In a zone with a lookahead, such a match gives only the counted values |
| `RANDOM_ENROLLED` 812063 | The audit did not count a first plan of zeros as a change. Tracing it showed a real leak: a forwarded list in which an update changes only local costs had no pad, so the operator and three holders could open one home's | Every list of fewer than k members is padded (`LocalCostUpdateTest`), and a join always counts |
| `RANDOM_DATE` 812004 | The checker took the poll of a leader that had resumed from a pause for one of the next epoch | It ignores earlier epochs |
| `RANDOM_DATE` 4209, 9312, 813144, 814227; `RANDOM_GRID` 815023 | A move polled only zones in which no home could reply, and was repeated until the cutoff. Revisions and returns in the other zones were never reported | All zones are polled after a move without an outcome |
| `RANDOM_DATE` 813033 | The checker read a run id that a faulty root had damaged | It reads decisions as the root sends them |

**Not traced:** `RANDOM_DATE` 9200 at 831e96a1. An `--only-if-met` amendment reverted its second update before its first round, although that update lowers the final cost. Its homes were reported as waiting. The seed passes at 320974eb, but no fix is known.
