# Inputs for one date, until its run starts

## Problem

Day-ahead prices appear at about 13:00, and the default schedule opens its run at 12:00. `schedule set --prices` then
exited with 0, the open run kept the old prices, and the new file applied to every later day. A schedule's 96 values also
opened no run on a day of 92 or 100 slots. The overdue gauge built the request to see whether one was due, so it threw, read NaN,
and silenced the alert exactly when the settings were at fault.

## Changing an open run

| option | result |
| --- | --- |
| Change the objective in the run's specification | Hosts fetch a specification once, from any replica, and members, collectors and the root keep objects built from it. Every message would need a version. A stale root would search under another cost than the ledger checks |
| Delete the run and reuse its number | A lagging replica's run list would make hosts drop the new run as final |
| Abandon it and open `DATE-2` | Safe, but `run --wait` and every client that holds the id see a failure |
| Abandon it and give its id to a run with a new key | Chosen. Messages and masks use the key, clients use the id, and no host code changes |

These were compared by reading the code; only the last was built. A replacement first counted as a repeat run, whose homes
join at random plans: at 200 homes the peak "before" was 341.5 kW instead of 800 kW. It now needs that cover only if the
replaced run had opened a sum of joins, or needed cover itself.

## Races

Storing the inputs and replacing the run as two entries fails in two ways: the scheduler opens the run from a state that it
read before the inputs arrived, or the run starts between the entries. `Reconfigure` holds the settings and the requests in one entry,
with the revision from which they were derived. A stale one is derived again; one for a started run changes nothing.
The state machine still parses no JSON and knows no calendar. `DailyInputsTest` forces both races.

## Clock changes

A schedule's curves are 24 wall-clock hours, and the skipped or repeated hour is dropped or repeated when the request is built.
So schedules stored earlier work unchanged. A date's inputs hold that date's own slots. A new schedule is validated
against an ordinary day, the transition days of the next year and every stored date.

## Homes that stayed at a costlier plan

The first cluster test ended with 190 of 200 equal homes at the cheapest plan. I suspected the replacement, but two plain
runs with the same prices gave 200 and 183. The randomized damping lets most homes move in one iteration, and fewer than
`min_movers` remain, whose sum is never opened. Damping prevents overshoot, which a price without limits or `alpha` does not
have: each home's best plan is independent of the others. Such a run is now undamped.
