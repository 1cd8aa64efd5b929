# 0045: The local cluster

`demo`, `solve` and `cluster` run about 19 JVMs on one machine. They must leave nothing running, keep their ports while a
process restarts, and start quickly. All timings here are single samples on a shared 32-core machine with Java 25 and a
load average of 15 to 45, so the CPU times are more reliable than the wall times.

## Ending the children

| Option | Verdict |
| --- | --- |
| Shutdown hook only | Misses SIGKILL of the launcher |
| `--parent-pid`, polled by the child | It would be part of the command in `cluster.json`, so a process restarted after the launcher's death would exit at once |
| The child halts at the end of its standard input, enabled by an environment variable | Chosen: the kernel closes the pipe, and the recorded command is independent |

The hook stays, for paused children and temporary files. It sends SIGKILL, because every process is crash-safe. SIGKILL
of `solve` itself left its temporary directory behind until [0047](0047-cold-solve.md).

## Ports

A port from `bind(0)` is in the ephemeral range, where any outgoing connection can take it while its process is down. The
launcher instead takes a block of 512 ports below 32768, and listens on the first one to exclude other launchers.

## Start-up cost

| Measurement | Default JIT | C1 only |
| --- | --- | --- |
| CPU of a host until healthy, 2,500 agents | 7.0-7.4 s | 3.9-4.3 s |
| CPU of a replica until healthy | 9.7-10.0 s | 5.8-6.1 s |
| Wall time until 4 hosts and 3 replicas are healthy | 6.8 s | 6.7 s |
| Launcher, 40,000 files, until all processes are spawned: wall, CPU | 6.1 s, 29 s | 4.8 s, 15 s |

We expected the 300 MB of plan files to dominate. Validating them takes 0.9 s. The critical path is provisioning (2.9 s)
and then class loading on one thread: a host loads 7,000 classes in 3.8 s, and a replica 10,800 in 4.6 s. C1 alone saves
no wall time in the children and gives up C2 for the iterations, so hosts do not use it. Replicas
([0006](0006-cpu-per-agent.md)) and the launcher ([0047](0047-cold-solve.md)) adopted it later.

## What failed

- A roster whose default plans equalled their standard profiles never joined: zero deltas are not movers. It appeared with
  one-slot plans, and a battery fleet with all-zero default plans has the same property. The estimated daily energy is now
  strictly above the plan's.
- The first end-to-end run stayed at 0 joined, because the root started joins only at half of the time to `start_at`.
