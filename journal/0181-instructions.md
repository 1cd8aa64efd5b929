# 0181: What a host stores for its instructions

**Problem.** Every read of a selection needed the ledger. With the ledger down, no home had a plan.

A host stores tokens and the total, not instructions. The instruction is derived on each read, so new plans change it
at once, with no second write that a crash could lose.

| when to store | verdict |
| --- | --- |
| In every round | Two fsyncs per home and round, on SD cards |
| Only at the end, and when the connection is lost | The search is idle for most of the window. An idle root polls nobody, so a home would not know its last token, and a power cut gives no warning |
| **Also when the search becomes idle** | Chosen. The run list names the settled round, and the queries are spread over 2 s |

## A home that is cut off during the search

In 12 simulated runs of 240 homes, 20 were cut off 0.4 to 4.4 s after round 0.

| the home follows | equal to its final selection, of 240 |
| --- | --- |
| Its default plan | 86 |
| Its plan in the latest committed round, if it could know that instantly | 216 |
| **The working token of its last poll** | 218 |

The working token is as good and needs no second token in every poll. It may be uncommitted, so it is served with
`round` and `confirmed_at` null. A home cannot know whether its last proposal was approved. Roll calls are ignored.

An idle root used to keep a working total that was worse than the last round. When late plans resumed the search, it
committed working tokens of homes that had lost power and stored their committed ones. The root now returns to the last
round before it idles.

**Wrong guess:** that leaving a gateway is the only sign of a lost connection. With only the uplink cut, polls keep
arriving, and all such homes stayed at their default plans. A failed query now also stores the polled tokens.

## From the final entry to the disk

| | |
| --- | --- |
| Simulator, 40,000 homes, 40 ms round trip, no disk or CPU time | All have their selections before the final entry, and know of it within 1 s |
| 8,000 real homes on one disk, at a load average near 80 on 32 cores | The last file is marked final after 1.3, 1.6 and 2.2 s |

40,000 real homes were not measured.
