# 0381: Polls and bounds while plans arrive

**Status: a prototype that is not in the product.** It fails one test (0381, "Left"). Below, "now" and bold rows mean the prototype.

**Problem.** Field runs took 136-525 polls per home, and 4 of 23 at 40,000 homes had a bound. In a trace of `mixed`, seed 22:

- Each batch was followed by a refinement of 25 iterations, then by a bound that awaited every home for 10 s.
- Few arrivals were reported during that wait, so the stream seemed to have ended. That opened the next batch, three times in a row.
- A resumed refinement began with the prices of the last one's end, which level single slots. At 5,000 homes the working peak jumped from 4.4 to 6.6 MW.

## Changes

| change | its own effect |
| --- | --- |
| No bound and no repeated cycle under a reserve; a resumed cycle in proportion to the gap and the remaining polls; a likelihood test for the end of arrivals | Measured only together: 196 to 105 polls on that seed, and a gap of 0.093% to 0.081% |
| A resumed cycle starts from the prices of the best bound | Model, 1% of `mixed` and `heavy_tail` return: final gaps of 0.106 and 0.126% to 0.058 and 0.062%, the second after 45 iterations instead of 15 |
| A descent after a probe skips its first iteration and keeps 30% of the prices | Model, a tenth of four workloads return: 10, 6, 9 and 9 iterations to 1% became 7, 5, 7 and 7 |
| A late reply's regret only lowers a bound, so near the close any iteration gives one for its punctual homes | Not measured alone |
| The median duration of a move instead of the mean | `RANDOM_ENROLLED` 2197 and 2477, and `RANDOM_GRID` 2220 and 2257, had stopped with `deadline` after one slow move. They pass with all changes together |

## Failures and wrong guesses

All on the model at 40,000 homes, one run each on four workloads.

| option | result |
| --- | --- |
| Keeping 50% or 80% of the prices, and skipping more | 4-9 and 4-22 iterations to 1% |
| A refinement instead of a descent after 3% return | 15 and 18 iterations to 1% instead of 10 and 8 |
| Stricter approval at the start of a refinement (0.3, 0.05), to commit sooner | The longest stretch without a commit went from 14 to 15 and 20 iterations |
| More damping at its start | 17 iterations, and a gap of 0.11% instead of 0.02% on `heavy_tail` |
| A descent down to 0.5% | The stretch vanished on `duplicates`, and grew from 12 to 15 on `flexible`, for two more polls |
| A constant comfort share of 1% or 0.7% | Local costs changed by -0.1 to +0.2%, and by 0 to +0.9% |
| Dividing the regret by the attendance, with 20% slow homes | No change: 25-35 iterations to 1% |
| Shorter second cycles from the best prices, also without a resumption | Three model tests of small rosters lost quality |

We first guessed that late replies had voided the bounds of the awaited iterations. Those already discard them. The traced run had a bound, so the cause
of the 19 missing ones was not established. A reserve below 1% would make the time to 1% zero in many seeds. It was not built: a batch raises
the optimum of `measured` by up to 1.55% (0154).

## On new seeds

Workload seed 8801. The field runs had the three values that 0380 dropped, which apply only to amendments and missed limits.

| | 40,000 homes, seeds 8811-8816 | 3,000 homes, seeds 8821-8827 |
| --- | --- | --- |
| Runs with a bound | 6 of 6 | 7 of 7 |
| Polls per home, p95 | 109-181, median 148 | 118-321, median 163 |
| Gap: median; worst | 0.10%; 0.24% | 0.39%; 4.4% |
| Time to 1% | 3.8, 7.2, 7.4 and 7.9 s | 0 and 20 s |

On the model, six workloads were back at 1% 3-8 iterations after a tenth returned. The longest stretch without a commit above 0.5% was 20 iterations.

## Left

- `RevisionStreamTest.countsRevisionsThatRaiseTheOptimumWhileTheSearchConverges` fails. It had passed before the last rebase and the return to the earlier three values.
- Seed 8824 (`heavy_tail`, 3,000 homes) published a bound 7.9% above the independent one. The suspect is a bound that fixes large slow sites.
