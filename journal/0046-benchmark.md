# 0046: A benchmark that checks its answers

## An independent bound

A gap needs a lower bound that does not come from the product, and a run with faults needs its own bound, with the offline
homes fixed. Calling a SciPy script would add Python to a Java build. `PeakBound` instead maximizes the unsmoothed dual
with BFGS. We compared it once with a smoothed L-BFGS-B solution in SciPy, on 40,000 agents:

| Workload | `PeakBound` (W) | SciPy (W) |
| --- | --- | --- |
| duplicates | 47,244,992 | 47,241,801 |
| flexible | 40,900,747 | 40,900,726 |
| heavy_tail | 126,986,558 | 126,985,914 |
| inflexible | 46,068,298 | 46,068,297 |
| measured | 101,540,630 | 101,540,630 |
| mixed | 34,024,515 | 34,024,488 |

Both are valid bounds, so the higher one is tighter. That version started from equal prices and had no stall criterion.
A three-slot unit test then returned 467 instead of 700: equal prices tie all plans that only shift energy, so the first
subgradient was no ascent direction. The start is now perturbed. With that and the stall criterion, it gives
47,242,000 (duplicates), 101,540,630 (measured) and 34,024,484 (mixed).

## Warm runs need new dates

A repeat run for one date joins a tenth of the homes at random plans, which changes round 0. Hosts therefore import the
same files for several dates, and each measured run is the first of its date.

## What it found

Fetching the final selections of 4,000 agents from 4 hosts, one sample each on a loaded machine:

| Version | Time |
| --- | --- |
| First, 4 connections per host | 16.3 s |
| `TCP_NODELAY` on accepted sockets | 10.7 s |
| The host caches the resolved final round; 32 connections per host | 5.5 s, then 3.6 s on the same JVMs |

The latency suggested Nagle's algorithm, but a query still took 30 ms against 3 ms for `/health`: each one resolved the
tokens of all agents of its host. The ledger still confirms every use of the cache, because a repeat run can replace a
date's result. The load differed between the rows, and the last row changes two things at once.
