# Upgrading as a user

The stored fixtures have at most 11 enrolled homes, with `min_movers` 2. This check used the default floor.

## Method

Commits `20637b5` and `0a661ae` each created 3 replicas and 66 enrolled homes as real processes on one machine, with three final runs
(one a repeat, one under prices), plans for a further day, a schedule, a credential, an unused invitation and a backup archive.
All processes were stopped and started with the current code. The archive was then restored. Every field of the old release's responses was compared
after both steps: runs, rounds, exports, metric names, and each home's selections.

| | `20637b5` | `0a661ae` |
| --- | --- | --- |
| Responses compared | 552 | 950 |
| Totals or selections that differ | 0 | 0 |
| Other differences | `settings.relays` is absent. A past run's `tree` is empty, since that release never stored it | One warning is new, and one is reworded |
| A new run on stored plans, and two amendments | exact | exact |
| Selections after a lost disk, a renewal and a device replacement | unchanged | unchanged |
| The old invitation | redeemed | redeemed |

Of the options in `--help` and the routes, parameters, fields and enum values in the OpenAPI files, only the test tool's `search --effort` and
`--subtree-feedback` are gone. `enroll join --address` is hidden and still accepted.

## What broke

- Prices that `0a661ae` stored for a coming date imply their cost. `schedule set` then fails until they name it. The changelog now gives that step.
- `HouseholdPageIT` failed once in nine runs: a home kept its plan under new prices. The first guess was a slow home that the run had
  not awaited, but 28 such amendments on a busy machine all reached the same optimum. The test enabled rest days, which are random, and a resting home keeps
  its default plan. Its amendments now have none. The failed run's data was not kept, so this cause is inferred.
