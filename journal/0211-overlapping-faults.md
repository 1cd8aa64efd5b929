# Overlapping faults

## Problem

With 3 of 8 hosts and 2 of 5 replicas failing through the cutoff, release 0.1.0 gave a plan to 67% of the homes, or to
none. `OVERLAPPING` reproduces it: the processes take turns, a fault lasts 1 to 10 s, and a process counts as faulty
until it is healthy. All runs had 3,000 homes, on 32 cores shared with other work at a load average of 90 to 170.

| code | seed | homes with a plan | rounds | epochs | gap |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 1 | 290 | 5 | 10 | 28.0% |
| gateways | 1 | 3,000 | 14 | 9 | 7.7% |
| gateways | 2 | 3,000 | 36 | 6 | 0.7% |
| gateways | 3 | **2,625** | 11 | 10 | 8.1% |
| gateways | 4 | 3,000 | 64 | 10 | 0.3% |

## Cause in 0.1.0

1. Round 0 was committed at the start time whoever had joined, here nobody. The flat profiles gave it a peak of 3.65 MW,
   where the default plans have 6.03 MW.
2. Every home was thus a late joiner, admitted only once the search had brought its load below that peak. At the final
   entry, 966 homes were recorded and still waiting.
3. The other 1,744 were never recorded. From the code, not from a trace: a join needed a cohort's whole team up at once,
   and attempts backed off to 30 s, while a root lasted 7 s on average.

Today round 0 waits for a majority and copies its shape: 6.20 MW from 1,875 homes in seed 1.

## What still fails

In seed 3, host 6 was connected for about 15 s twice. Its joins were opened in whole or in part four times, and each time
the root or the leader was lost within about 3 s, before a round had admitted them.

- CPU starvation contributed: 51 iterations had a median of 685 ms. One diagnostic repetition at a load average of about
  40 had 441 with a median of 45 ms, admitted all homes and reached a gap of 0.3%. That explains the failure and does not undo it.
- The design contributes too. While opened joins keep the working cost above the last round, nothing is committed, so a
  new root starts over. A new leader needed about 3 s before it released a cohort, since it learns the keys again and
  gives dead holders another 1.2 s.

Not tried: committing a working total that is not a round, so that absorbing joins survives its root; passing the
failure detector's state to the next leader. The scenario was left as it is.
