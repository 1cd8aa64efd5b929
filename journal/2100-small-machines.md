# 2100: 40,000 homes on small machines, and 250,000 on one

## The questions

Do 40,000 homes on 1,000 machines end within 1%, with exact sums and a valid history, after the standard faults, a partition and a power loss of all replicas?
One machine cannot lose unsynced writes, and has neither 1,000 slow JVMs nor their network.

Do 250,000 homes on an otherwise idle machine with 32 cores end within 1% under the standard faults, and pass the history checker?

## The 91 findings were the driver's

On [91 machines](1921-million-homes-again.md) the checker had reported `PARTICIPATION` for every fleet. Its final sweep covers all runs of the ledger, but a driver kept the offline homes of its own runs only, in memory.
600 homes on one machine showed the same: after a run under the standard faults, a second driver with `--reuse --check-history` reported that run's 6 offline homes. The driver now stores the list while the run is open, and the same two commands pass.
Checking only the new driver's runs would have been weaker: a crash is just when the earlier run matters.

## Every attempt

The homes had their own disks, and the replicas and gateways 2 cores each in the last row. No delay was simulated. The product is that of d1a85489, with the driver of ec195fe0.

| machines; homes; seed | faults beside the standard ones | result |
| --- | --- | --- |
| 12; 4,000; 300 | None: my script missed the run, and cut the power after it | 0.15%, history passed |
| 16; 3,000; 300 | Power loss of all replicas, then a partition of 20 s | 0.20%, exact sums, history passed |
| 1,000 | | **Not run:** at most 500 machines were available |
| 500, of which 491 with one core ran the homes; 40,000; 301 | 17 s after the start, the leader, a gateway and 50 machines were cut off for about 25 s. In that time all replicas lost power | **1% after 101 s, gap 0.09%**, exact sums, no uncounted home. The history passed, with 9,696 calls of which 540 had no answer |

Those 101 s, from the start time:

| until, s | what happened |
| --- | --- |
| 17 | Round 0 at 4.7 s, a replaced root, and 11 sampled moves |
| 33 | The partition. A new leader had a root after 2 s, and made 8 moves |
| 46 | The power loss. After it every replica must answer, so the ledger also waited for the partition to heal |
| 65 | The cold replicas had recovered, but coordinated only 18 s later. They had no snapshot yet, and probably replayed all 40,000 enrollments; I did not profile it |
| 101 | 19 moves, of which the awaited sweep took 10 s |

No total but round 0 had been published before either fault, so both times the search began again. That is the price of publishing few totals.

## 250,000 homes on one machine

32 cores and 64 GiB, the homes' files on tmpfs, a round trip of 40 ms, seed 302.

| attempt | result |
| --- | --- |
| dbf70cfe, 20 gateways, default heaps | The kernel killed the driver for lack of memory, just after the start time |
| 18 gateways, smaller heaps | A gateway's port was taken: the machine's ephemeral range began at 16384. `PortBlock` now reads that range |
| The same at caea173a, with that fix | Round 0 after 7.1 s, **1% after 44 s**, final after 68 s, gap 0.15%, 11.7 polls per home, exact sums. **The history passed.** It used 61 GB |

The smaller heaps were `--jvm-option=-Xmn96m --jvm-option=-XX:MaxRAMPercentage=2.5`, fleets with `-Xmx1500m -Xmn250m`, and a driver with `-Xmx4g`.

Of the 44 s, the first sweep took 11.7 s, and the next 2.5 s. The first is awaited, and homes that had gone offline after round 0 and were in no sample had their full 8 s to answer.

All these machines together took 128 core-hours.
