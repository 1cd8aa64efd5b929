# 2122: The demo's threads, and its first run with 1,000,000 homes

**Problem.** A cold `demo` of 40,000 homes took 15.5 s against a target of 10, and kept 9 of 32 cores busy. At d1a85489, the leader's timeline divided it like this:

| phase | seconds | limit |
| --- | --- | --- |
| Provisioning and the start of two JVMs | 5.1 | Class loading on a few threads. With 1,000 homes it still takes 3.3 s |
| To round 0 | 3.3 | The 16 host threads: seven X25519 operations per home |
| 40 iterations | 4.7 | The same threads, in the full polls |
| Backups, verification and exit | 2.3 | |

A profile of the hosts has a quarter of their time in X25519, an eighth in the compilers, and no other large item.

## Options

Three rounds of `./treeplan demo` at efff7750 on 32 quiet cores, the variants in turn:

| | wall, s | CPU, s | kept |
| --- | --- | --- | --- |
| 16 hosts | 16.3, 14.8, 14.4 | 145, 130, 128 | |
| **26 hosts** | 14.4, 12.9, 13.0 | 147, 138, 136 | Yes, when the hosts share a JVM |
| 26 hosts and transparent huge pages | 13.0, 12.6, 13.3 | 137, 135, 139 | No: within the spread |

`cluster` keeps its default. Each of its hosts is a JVM, and a restart must find the same number.

| not built | why |
| --- | --- |
| No bytecode verification | 0.2 s of the start, in three alternating runs with 1,000 homes on 4 shared cores. The option is deprecated |
| Class archives in the first build | Writing them takes 14-20 s ([0400](0400-cold-solve.md)), and a newcomer's one run would save less than that. `--archive-classes` remains |

## 1,000,000 homes

Nothing broke, and the totals were exact. One run each:

| | 16 hosts, e05c4822 | 28 hosts, huge pages, and early keys ([2121](2121-fewer-steps.md)) |
| --- | --- | --- |
| The run opens, s | 24 | 22 |
| Round 0, s | 62 | 48 |
| Final entry, s | 154 | 141 |
| Exit, s | 164 | 148 |
| Iterations | About 44 | 65 |
| CPU, s | 1,926 | 2,301 |

The target of 60 s is out of reach: that CPU alone fills 32 cores for 60-72 s. Nine X25519 operations per home, two of them for its enrolled key, take about 550 s of it. The backups are paced for up to 20 s.
