# 2102: 1,000,000 connected homes on new seeds

## The questions

1. Does the history checker pass at 1,000,000 homes, where it has never run, and does the [longer wait](2101-reconnect-tail.md) remove the tail of a reconnect? Which moves make a run with a killed gateway three times as slow?
2. Does the final code meet the targets on three new seeds: without faults, with the leader killed and with a gateway killed?

No machine holds 1,000,000 homes. The machines are those of [1921](1921-million-homes-again.md).

Replicas ran on 3 x 5 cores, 64 gateways on 16 x 3, and the homes on 24 x 8 with their files on tmpfs. Every link but Raft's had 40 ms, and the history checker's clients ran throughout. `--reseed` gave each run its own plans.

## The first cluster, at 3fafbdf5

The hypervisor took 10-57% of each machine's busy time, and 44-46% from the leader and from two machines of gateways.

| seed, run | result |
| --- | --- |
| 310: standard faults, gateway killed; cold | Round 0 at 17 s, **1% at 192 s**, final at 235 s. Gap 0.68%, certified 1.9%, 19.8 polls, 2,940 CPU-s. Exact sums, but **10 connected homes missed round 0** and stayed `waiting` |
| 311: no faults | Round 0 at 29 s, **1% at 141 s**, final at 213 s. Gap 0.09%, 10.4 polls, 2,753 CPU-s. Exact sums. The last home had the final round 63 s later |
| All homes restart | 32% connected after 30 s, 89% after 60 s, all but 15 after 90 s, and the last after **128 s** |
| The history of both | **Passed**: 44,947 calls, and 5,500,000 selections compared with their plans. Its sweep took 80 s |

That pass says nothing about the 10 homes. The checker allows a fleet as many homes without a plan as it had offline, and half of those had gone offline with one. The benchmark counts such homes itself.

**Late holders were not the cost; the search's answer to them was.** Under the standard faults 1% of the holders miss a check or a release, which loses 3-5% of the cohorts. In the first run 16 samples were followed by 16 moves of 8-13 s that polled nearly every home.
The search's model reproduced that: missing cohorts spoiled its Hessian. That was fixed afterwards (efff7750), as was the first sweep's wait of 8 s for offline homes (d310b61f).

**The 10 homes.** A relay counted its wait of 8 s from the start of a poll, but needs 3-7 s to send it. That left a delayed home at the end of the queue 1-5 s. The wait now counts from each poll's departure (220639ac).
I inferred that from the poll's end at 8.3 s. The homes were on two machines, whose own slowness may have contributed.

**The slowest gateway.** In the first run, the machine with the most stolen time had the last gateway in 29 of 32 moves. A full poll took 2.7-3.1 s at the median gateway, and 5.8-8.0 s there. In the second run another machine took 24.6 s for one poll.

| option | why not built |
| --- | --- |
| Go on without the last tenth of the gateways | The same machine is last every time, and its queue would grow, so the same 6% of the homes would miss every move |
| The same for samples only | About 0.5-1 s in each of 16 samples here, and 0.3 s on calmer machines. It biases no estimate, but the coordinator takes those gateways' holders for missing, which [once cost a root](1581-million-homes.md) |
| Move homes to faster gateways | The descriptor limit leaves room for 16% more, and the slow machine changed between the runs |

`treeplan homes` wrote all 1,000,000 rows in 16 s, and `export` took 4 s, while the homes were still sending their backups.

## The second cluster, at 21ace0b3

The hypervisor took 12-52% of the machines' busy time, the most from the replica that led after the kill. Enrolling took 286 s. All three runs had exact sums, and **the history of all passed**: 56,316 calls, and 7,900,000 selections.

| seed | round 0, s | 1%, s | last round; final, s | gap; certified, % | polls | operator's CPU, s | most traffic of a home, MB | pause, s | uncounted |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 320: standard faults, leader killed; cold | 28 | **156** | 196; 227 | 0.10; 0.15 | 20.2 | 2,807 | 3.1 | 21 | 0 |
| 321: no faults | 58 | **133** | 159; 190 | 0.06; 0.09 | 11.3 | 1,780 | 1.9 | | 0 |
| 322: standard faults, gateway killed | 17 | **144** | 183; 213 | 0.09; 0.21 | 16.4 | 2,383 | 2.8 | 15 | 2 |

A restart of all homes took **90 s**; 33% were connected after 30 s and 86% after 60 s. On the idle ledger, `homes` wrote all rows in 4.2 s, and `export` took 1.6 s. No delivery run was timed: submitting 1,000,000 readings would have taken minutes.

**Two of these are slower than at 3718ec07** (88, 55 and 180 s). The machines and seeds differ, those runs had no history checker, and nothing was alternated, so this does not separate the code from the machines. What the timelines show:

| seconds until 1% | leader killed | no faults | gateway killed |
| --- | --- | --- | --- |
| Round 0 | 28: two attempts | 58: 24 of roll calls, then two attempts | 17 |
| Updates for the homes that missed it | 25, for 1,792 homes | 5, for 176 | 40, for 3,117 |
| Samples, 14 or 15 | 27 | 15 | 18 |
| Full and large moves | 76 | 55 | 69 |

- **The homes' machines dropped packets.** 42,000 homes answer through one tunnel, and six of the 24 machines dropped 2-4.5% of all that they sent; the gateways' dropped 0.2-1.1%. Those machines were most often the last of a phase.
  Presumably TCP's backoff then silenced some of their homes for over 8 s: even without faults, awaited polls took 7-11 s at the median gateway, against 3-4 s for the others. Real homes share no such queue. I had sized these machines by CPU and memory.
- **My change made those polls longer.** Counted from its departure, a wait that expires ends after 10-11 s instead of 8. That is 10-15 s in each of these runs, and more homes missed round 0 than in the first cluster, so its gain is not shown here.
  I kept it, because a home that answers within 8 s is otherwise left out by its place in a queue.
- **A repeated round 0 waits only 2 s.** With the leader killed, the first attempt was presumably repeated for a few stranded homes, and the second then missed 1,792.
- **Sweeps were still awaited,** two or more per run, at 13-17 s each against 6-8 s.

With 2.9 s per full poll at the median gateway, the run without faults had a limit of about 37 s: nine polls' worth of exchanges, 22 iterations of steps, and 3 s of the fleets' key agreements. It took 3.6 times that.
The leader's busiest thread was busy a quarter of the time. Next I would give the homes twice as many machines, and then alternate the two commits on them.

Both clusters together took 220 core-hours.
