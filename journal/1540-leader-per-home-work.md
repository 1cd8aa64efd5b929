# The leader's work per home

## Problem

The design review measured 3.7 us of the leader's thread per home and iteration. At 1,000,000 homes that is 3.7 s per poll, and an iteration that polls a sample still paid for scans of the whole roster.

The simulator was the wrong instrument: at 400,000 agents it needs 13 GB and spends its minutes in the homes and the checkers. I drove the real coordinator and ledger state with scripted gateways and roles instead:
1,000,000 homes at 64 gateways, zero masks, and a fixed list of orders. It counts the wall time of the leader's tasks, without the codec.

| ms of the leader's thread, three runs each | eb5c766a | f5eb15ca: the changes below | later that day, with attendance in slices and one pass per update |
| --- | --- | --- | --- |
| First roll call | 1,157-1,462 | 904-1,032 | 870-888 |
| Round 0's update, with all keys | 2,731-3,399 | 1,879-2,349 | 1,540-1,645 |
| First move after a round | 2,118-2,607 | 1,089-1,421 | 1,031-1,178 |
| Later full moves | 899-1,387 | 498-762 | 456-664 |
| A sample of 4%, without the attendance scan of each second | 76-161 | 30-38 | |
| A sample of 4%, in all | 76-378 | 30-279 | 33-136 |
| All 16 orders | 14,434-17,539 | 9,911-11,948 | 7,879-8,795 |

The first two columns alternated, and the third ran after them, all on 4 cores of a shared machine. So without the codec the old code took 1.2 us per home, not 3.7. The changes were not timed one by one.
The leader's traffic in a full move fell from 120 MB out and 200 MB in to 96 and 112 MB. The busiest home's bytes in a role, for round 0 and three moves, fell from 1,947 KB to 391 KB ([1541](1541-round-trips.md)).

## What changed

| change | why |
| --- | --- |
| Member counts, and the heartbeat's check for uncovered homes, are set operations | Each scanned the roster with eight lookups per home: after every iteration, and ten times a second |
| A kept total copies only the tokens that have changed | It copied 24 MB for each improvement |
| A holder's list is built once per cohort, not per holder | Three cache misses per home became one |
| Each gateway's poll leaves as soon as it is built | The first gateway waited for the polls of all |
| About 512 cohorts at most | 64 gateways and 1,953 cohorts gave 125,000 partial sums of 8 replies per poll; 512 cohorts give a quarter |

Larger cohorts cost a holder 1,953 key agreements (0.12 s on a server core) and 39 KB per iteration. The search wants 70 separate sums in a sample of 40,000 homes, so they grow only beyond 262,144 homes.

On a cluster with 1,000,000 homes, the leader then took 1.4 s between round 0's poll and its check, against 0.1-0.3 s in a full move. I guessed the three lists of keys per cohort, and shared them: no measurable gain
(2,104-2,724 ms for the update before, 2,060-2,205 after). Encoding 3 million records was the larger part, which the scripted run leaves out. As two columns, the 1,536 tasks take 166-198 ms to encode instead of 637-770, and 47-72 ms to decode
instead of 583-643 (three alternating runs of the codec alone).

## What I did not do

- **Residuals per cohort first.** Comparing them was 4.6% of the leader's samples, and they are 48 of its bytes per home. A mismatch would then need another round trip to find the faulty member. Not worth it yet.
- **Transparent huge pages** for the random accesses: 9.6 s against 9.2 s for the whole list of orders, one run each. No gain.
- **Faster key agreement.** One costs 61 us through Conscrypt and 162 us in Java, a seal 97 us, an opening 87 us and the grant's signature 114 us. A home pays for seven and one signature per run, as member and as its share of a holder. `openssl speed ecdhx25519` also takes 61 us here, so the wrapper costs nothing.

## What remains

A full move costs 0.5 us per home, in no single place: cohorts are random sets of the roster, so every column is read in random order. The two largest items are the gather of the tokens (14% of the samples) and,
in the first poll after a round, that of the seen tokens (13%). Building polls and reading replies overlaps with the gateways' work. The next step would be to store the coordinator's columns in cohort order, and to permute them once per commit.
