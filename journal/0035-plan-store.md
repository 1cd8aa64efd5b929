# Storing plan sets at the host

## Problem

The ledger records a selection as a token that only resolves against the exact plan set with which
the agent joined. A host must therefore keep every set that a run may count, although a home can
resubmit every few minutes, its disk is often an SD card, and a member writes nothing when it joins.
A stand-in host must also import thousands of sets at once.

## Layout

| Option | Outcome |
| --- | --- |
| One file per agent and date | Measured as the single-submission path: 1.1-2.1 ms per agent, which extrapolates to 44-84 s for 40,000 |
| One append-only log per date | Not built. One fsync per submission instead of two, but a torn tail cannot be told from lost confirmed data, and superseded sets need compaction |
| **Immutable segment files, each with any number of agents** | 40,000 agents import in 0.69-0.76 s and load in 0.55-0.75 s, with 5,755 bytes of heap per agent |

Three runs, `mixed` workload, Java 17, one thread of a shared AMD EPYC. Segments are renamed into
place, so any checksum failure is real damage and is reported. Each agent's entry has its own frame
and CRC-32C. Each frame also repeats the file's entry count; otherwise truncation at a frame boundary
would look intact. Tests flip a bit at every offset and truncate at every length.

## Which versions to keep

"Keep the newest N" is wrong: N resubmissions during a run would evict the counted set. Writing a
marker at the join costs an fsync on the protocol's thread. Instead a version is pinned in memory when
the protocol sees it as the newest, and everything read from disk counts as pinned. Unpinned versions
are deleted when superseded: 40 resubmissions after a join leave 2 files. At 16 pinned versions the
store refuses a new one. The rule is conservative, since a selection query also pins.

Dates are unloaded by idleness and not by the calendar, because a home's clock can be months off.
Deletion needs the local clock, the ledger's clock and the directory's modification time to agree.

## A defect of the first version

If the newest segment was damaged before the agent joined and an older version survived, the agent
joined with the older one. [0076](0076-submissions-and-first-use.md) has the fix.

## Reading plan files

40,000 files (286 MB), one thread, alternating runs, with nothing else changed:

| Number parser | Wall time (s) | CPU with JIT and GC (s) |
| --- | --- | --- |
| `Double.parseDouble` | 4.93, 4.40, 4.85 | 6.9, 6.6, 7.2 |
| **Jackson's bundled fast parser** | 3.22, 3.02, 3.15 | 5.6, 5.2, 5.4 |

A fixed-point parser was not built: rounding must equal `rint(1000 * double)`, which outside checkers
use, and files are read in parallel anyway. The sum of all values of `heavy_tail` equals NumPy's.
