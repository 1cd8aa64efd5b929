# The leader's work per home

## Problem

The design review measured 3.7 us of the leader's thread per home and iteration. At 1,000,000 homes that is 3.7 s per poll, and an iteration that polls a sample still paid for scans of the whole roster.

The simulator was the wrong instrument: at 400,000 agents it needs 13 GB and spends its minutes in the homes and the checkers. I drove the real coordinator and ledger state with scripted gateways and roles instead:
1,000,000 homes at 64 gateways, zero masks, and a fixed list of orders. It counts the wall time of the leader's tasks, without the codec, which other threads run now.

TABLE

## What changed

| change | why |
| --- | --- |
| Member counts, and the heartbeat's check for uncovered homes, are set operations | Each scanned the roster with eight lookups per home: after every iteration, and ten times a second |
| A kept total copies only the tokens that have changed | It copied 24 MB for each improvement |
| A holder's list is built once per cohort, not per holder | Three cache misses per home became one |
| Each gateway's poll leaves as soon as it is built | The first gateway waited for the polls of all |
| About 512 cohorts at most | 64 gateways and 1,953 cohorts gave 125,000 partial sums of 8 replies, 119 MB per poll. 512 cohorts give 31 MB |

Larger cohorts cost a holder 1,953 key agreements (0.12 s on a server core) and 39 KB per iteration. The search wants 70 separate sums in a sample of 40,000 homes, so they grow only beyond 262,144 homes.

## What I did not do

- **Residuals per cohort first.** Comparing them was 4.6% of the leader's samples, and they are 48 of its bytes per home. A mismatch would then need another round trip to find the faulty member. Not worth it yet.
- **Transparent huge pages** for the random accesses: 9.6 s against 9.2 s for the whole list of orders, one run each. No gain.
- **Faster key agreement.** One costs 61 us through Conscrypt and 162 us in Java, a seal 97 us, an opening 87 us and the grant's signature 114 us. A home pays for seven and one signature per run, as member and as its share of a holder. No wrapper's overhead stood out.

## What remains

A full poll is about 35 cache misses per home, in no single place: cohorts are random sets of the roster, so every column is read in random order. The two largest items are the gather of the tokens (14% of the samples) and,
in the first poll after a round, that of the seen tokens (13%). About half of the time overlaps with the gateways' polls. The next step would be to store the coordinator's columns in cohort order, and to permute them once per commit.
