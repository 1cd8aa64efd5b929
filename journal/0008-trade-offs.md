# 0008: Four trade-offs, measured on both sides

**Problem.** [0003](0003-tree-roles.md) and [0005](0005-timeouts-and-failover.md) chose these defaults from arithmetic, or
together with other changes. This entry measures each alone: `mixed`, seed 41, 40,000 agents, 16 hosts, Java 25, warm
JVMs, at 5eefe85 and d9fbed7.

```sh
testkit/treeplan benchmark --plans DIR --scenarios runs --round-trip-ms 40 --run-options '{"relays": false}'
```

The variants alternated, with `max_iterations` 20 or 30. Other jobs slowed both machines, so the loopback times resolve
only large differences. At 40 ms the links dominate, and the time per iteration repeats within 5%.

| variant | loopback: s to 1% | 40 ms: s to 1% | iterations | ms per iteration | CPU per agent, us |
| --- | --- | --- | --- | --- | --- |
| **parallel, relays** | 0.39, 0.66 | 2.38, 1.75, 2.13 | 7, 5, 6 | 339-356 | 34, 29, 28 |
| `subtree_feedback` | 0.51, 2.10, 0.60 | 4.10, 4.96, 3.39, 4.13 | 6, 7, 5, 6 | 678-709 | 41, 38, 35, 33 |
| `relays: false` | 0.43, 1.11 | 2.51, 2.26, 2.46 | 8, 7, 8 | 308-323 | 28, 24, 22 |

**Subtree feedback** doubles an iteration and saves none. Without a network it also needs 4-9 iterations on the six
workloads, against 3-9. It stays for classic runs.

**Direct collection** saves one round trip and a fifth of the CPU, but did not reach 1% sooner. These links have no
bandwidth limit; on a home's 10 Mbit/s uplink, a collector's computed 250-450 KB would take 0.2-0.4 s. Relays stay on.

## Closing on a fraction

Under the standard faults: seconds to 1%, or in parentheses the final gap of a run that never got there.

| round trip; cutoff | **`close_fraction` 0.75** | `close_fraction` 1 |
| --- | --- | --- |
| loopback; 25 s | 1.43 | 1.73 |
| 40 ms; 25 s | 3.90 | 5.63 |
| 40 ms; 40 s, default `max_iterations` | 5.09, 3.27 | 5.13 |
| 40 ms; 15 s, default `max_iterations` | (4.1%), 7.82, (1.6%) | (2.2%), (1.6%), (1.4%) |
| loopback; 8 s, after 8 s of joining | (2.8%), 1.33, (1.5%) | (2.4%), (3.4%), (3.3%) |

The fraction stays the default, but these few samples show much less than the factor of 2.5 in 0005, which included the
choice of responsive teams.

**Wrong guess:** that a short cutoff only saves benchmark time. The last two rows mostly measure the cutoff. From the code,
not from a trace: once a quarter of the time has passed, the root starts long iterations for absent homes, and their
member timeout of at least 1.25 s leaves room for few others.

## Block or compact tokens

Only compact tokens are built. A scratch patch to the codec padded each one-byte ciphertext to 16 bytes, on the wire and
in the log. It omits the AES work, and keeps the 8-byte digest that a real block could contain.

| bytes are from one cluster each | **compact** | block |
| --- | --- | --- |
| One replica's log after two runs of at most 20 iterations, with backups | 18.5 MB | 28.4 MB |
| Most bytes of one agent in an iteration | 737 KB | 1,345 KB |
| Most bytes of a member in a run | 30.7 KB | 31.2 KB |
| Loopback: s to 1% | 0.39, 1.15, 0.54 | 0.55, 0.51, 0.50 |
| 40 ms: s to 1% | 2.38, 1.99, 2.37 | 2.11, 1.95, 1.74 |
| 40 ms: ms per iteration | 332-339 | 326-352 |

Compact tokens gain no time on links without a bandwidth limit. They save a third of the log and 45% of the root's largest
burst, and block tokens save nothing, so there is no switch.
