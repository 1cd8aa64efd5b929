# 0400: The start of `solve`

## Problem

`solve` of 40,000 agents should take 8 s and 110 s of CPU. **Both targets are still missed.** At 1acfa03, on an otherwise idle
machine with `mixed`, it took 25.5 s and 204 s.

| phase | wall, s | what the profile showed |
| --- | --- | --- |
| Validation and provisioning | 2.7 | 6.3 s of CPU in parsing |
| Start of four JVMs | 5.8 | 10.4 s in the second parse; 8.3 s of class loading in the replicas |
| Roll call, keys, dry runs, round 0 | 4.8 | 14 s of X25519; 5.8 s in the constructor of `PriceChooser` |
| 55 iterations | 8.7 | The leader's one thread was 80% busy, and the 16 hosts used 2 cores |
| Backups, selections, exit | 3.5 | |

## Options

Single runs on a dedicated sandbox with 40,000 generated homes. Its host had other tenants: the cores waited about 40 s per run.

| option | wall, s | CPU, s | from round 0 to final, s | kept |
| --- | --- | --- | --- | --- |
| 1acfa03 | 33.0 | 219 | 15.3 | |
| A: replicas in one JVM, a one-pass parser, distances from the sparse entries | 28.4 | 192 | 14.1 | Yes |
| B: A with transparent huge pages | 29.1 | 189 | 14.6 | No |
| B with C2 at the replicas | 26.6 | 193 | 9.7 | Yes |
| B with all compiler threads started at once | 29.8 | 188 | 14.4 | No |
| B with only C1 at the hosts | 35.9 | 335 | 21.9 | No |
| B without C1's branch and call profiles at the hosts | 27.9 | 179 | 13.9 | Yes |
| B with 9 hosts | 29.0 | 177 | 14.0 | No |

The parts of A and the later changes were compared in profiles on a shared machine, one run each.

| change | its own gain |
| --- | --- |
| One-pass parser | The launcher's pool threads: 10.0 to 5.1 s of CPU |
| Replicas in one JVM, together with C2 and the AOT cache | Their CPU: 58 to 41 s. Not measured alone |
| Sparse distances | Not measured alone; at most 5.8 s |
| AOT caches of the two children | Hosts' start and import threads: 22.5 to 7.0 s, together with the parser. Writing them takes 14 s and 174 MB |
| Children start during provisioning, and load their libraries concurrently | Not measured alone; provisioning takes 1.1 s |
| The HTTP client's selector is interrupted before the exit | From the last output to the exit: 0.8-0.95 to 0.5-0.7 s |

**Wrong guesses.** [0240](0240-shared-processes.md) found no gain without C1's profiles, but its machine was so loaded that the hosts
rarely ran at the same time. An AOT cache does not shorten a JVM's own start: `ledger --version` takes 0.89 s with it and 0.67 s
without, probably because all archived classes are linked first. That is why the children now start early.

The caches stay an option. Training in every build would add about 30 s to the first command, and a fault in it would fail the build.

## Earlier figures

| | every run | commit |
| --- | --- | --- |
| Cold `solve`, s | 21.7, 22.4, 21.4; release 0.1.0, alternating: 23.0, 17.7, 18.2 | 6bba4c3 |
| Its CPU, s | 164, 168, 161 | 6bba4c3 |
| From round 0 to 1%, warm; under the standard faults, s | 1.57, 1.41, 1.35; 2.38, 2.56, 2.47 | a837aed |
| CPU per agent and iteration, warm, us | 25, 23, 22 | a837aed |
