# 0047: A cold `solve` within 20 s

`solve` on `mixed` with 40,000 agents, 16 hosts and 3 replicas starts 20 JVMs. Alternating runs on an idle 32-core AMD EPYC
with Java 25, with `--data-dir` and the root's debug log:

| Seconds | Before (2f48d37) | After (e40a2f1) |
| --- | --- | --- |
| Until the run is open | 11.2, 8.7, 9.0 | 8.1, 7.5, 7.5 |
| From there until all have joined ([0048](0048-key-agreement.md)) | 7.3, 7.1, 7.1 | 4.6, 4.4, 4.4 |
| Whole command | 23.9, 20.0, 20.2 | 18.7, 16.2, 16.2 |
| CPU of all processes | 457, 397, 404 | 357, 331, 327 |
| Time to 1%, against the certified bound | 0.79, 0.63, 0.57 | 0.70, 0.65, 0.64 |

The first pair ran directly after the build. 330 s of CPU on 32 cores is 10 s, so most of the remaining time can only be
saved by doing less work, not by overlapping it. We therefore did not start the JVMs during provisioning.

## Options

These ran on a loaded machine, three samples each unless stated, so only CPU times are given.

| Option | Own gain | Verdict |
| --- | --- | --- |
| C1 alone in the launcher | Until its children start: 26-30 s to 17-18 s | Chosen |
| Introspect only the invoked subcommand | Main thread of each process: 0.2 s to 0.1 s, one profile each | Chosen |
| Static class-data archive | Main thread: host 2.6 s to 1.8 s, replica 3.4 s to 2.2 s | Rejected |
| The same with `AOTClassLinking` | No further gain | Rejected |
| Java 25 AOT cache | Main thread: host 2.6 s to 1.5 s, replica 3.4 s to 1.7 s | Rejected |
| One unsigned jar instead of 92, compressed / stored | Host until it binds its first port: 4.1 s to 3.8 s / 3.5 s | Rejected: little gain for merging licenses and service files |

We expected to need an archive. Creating one took 14-17 s and 75 MB, for each build and Java runtime, and it cannot help the
first `solve`. It is the next step if repeated starts matter: about 1 s each.

## The temporary directory after SIGKILL

The directory holds secrets and plans, and a shutdown hook does not run after SIGKILL. Deleting stale directories at the next
start would keep them for an unbounded time, and could mistake a user's `--data-dir` for one. A `sh` child now waits for the
end of its standard input and deletes the directory. It remains, readable only by its owner, after a power loss or SIGKILL of
the whole process group.

## Two cores

`demo` (4,000 homes, 7 child JVMs) pinned to two cores finished in 56 s on Java 25 and in 60 s on Java 17, one run each.
