# 0248: Fleets on several machines

The driver read the homes' files and sent signals, so it needed one machine. It may not start commands elsewhere.

| Need | Options | Choice |
| --- | --- | --- |
| Plans and declared energy at the fleets | Copy the plan files to 1,000 machines; or send each home over the control API | The API. Only the driver needs files, and one machine uses the same code |
| Kill a gateway | Its machine derives the time from the seed, which needs all plans; or a fault route | `PUT /v1/faults/crash`, only with `--enable-fault-injection` |
| Trust | Generate keys on the first machine and serve them; or run `init` beforehand | `init` |

## Time outside the window

On 8 cores a run spent about 140 s enrolling, 35 s starting and 100 to 170 s connecting, much of the last in backoff. Now each
home enrolls, starts and connects in one request, so the phases overlap and nothing backs off.

| 40,000 homes, on a loaded machine | |
| --- | --- |
| Setup | 270, 316 and 349 s on 3 to 4 cores. The last took 1,150 CPU-seconds, 500 of them the operator's |
| Where that goes | JIT compilers 20%, synced files 13%, and the rest spread over handshakes, HTTP and Raft |
| A whole field run | 2,950 CPU-seconds. The old code took 4,330 on another machine and seed |
| Scoring | 44 s. The bound is most of it; interleaving four sums took it from 14-19 to 12-13 CPU-seconds at 5,000 homes |
| Heap per home | 65 KB live, so a fleet now gets 200 KB instead of 400 KB |

Reusing an enrollment would save most, but the declared energy is in the registry and differs by seed.

## A failure of my own

The first version sent 384 enrollments at once. Twice, freshly started replicas then lost their leader (term 4 after 70 s) and
the setup failed. The driver now starts at 16 and adapts to the latency. The HTTP server itself still admits such a burst.
