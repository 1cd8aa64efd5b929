# Where each home's status lives

## Problem

After a host was killed, every interface showed only a count. The count came from the last iteration of the root's
heartbeat, so it was 0 for a host killed after convergence, and 0 at a replica that restarted after the final entry.

## Options

Only the last was built. The sizes of the others are calculated for 40,000 homes.

| Option | Cost | Verdict |
| --- | --- | --- |
| Statuses in the heartbeat | 40 kB ten times a second to each replica | Still lost on a restart |
| One table in the final entry | One entry | Nothing to show during the run. Any fenced command can finalize a due run, and a new leader at the cutoff knows no status |
| The whole table in the log each second | 40 kB/s, 430 MB in a three-hour window with churn | Too large |
| Differences in the log each second | 4 bytes per changed home, plus the tree's health | Chosen |

`AttendanceRecorder` compares what the coordinator observes with its replica's table and commits the difference, guarded
by the table's revision. It keeps no record of what it sent, so a lost entry or a new leader needs no special handling.
"Has plans" is one condition before and after a join, and the tokens decide between `waiting` and `selected`, so round 0
causes no large entry. A run that ends at convergence pays one more commit before its final entry. The table takes 6 bytes
per home and run, beside 17 for the tokens.

A new run copies `last_seen` and the version from the previous one when it opens. Looking them up per query would let a
final list change when older runs expire. `missed_days` is computed per query, and is therefore not in the default JSON.

Gateways report versions as one bit set per version. A host names its own version, so the sets are limited to 16:
40,000 distinct names would otherwise make a report of about 100 MB.

## Measured

The real HTTP server and ledger state on an in-memory log, 40,000 homes, 35 runs in which no home joined (the worst case
for `missed_days`), on a shared, busy machine. Four requests each, the first one cold.

| Request | Size | Milliseconds |
| --- | --- | --- |
| All homes, JSON | 4.5 MB | 311, 207, 183, 170 |
| All homes, CSV | 3.8 MB | 291, 216, 209, 161 |
| The dashboard's first page | 1.8 kB | 11, 7, 16, 6 |
| A search without a match | 13 B | 40, 37, 52, 66 |

Committing a change of all 40,000 homes to that log took 1.8 to 5.4 ms. The dashboard therefore filters at the replica
instead of downloading the list on every poll.

## A wrong guess

The simulator test expected a crashed host to be offline within 2 s. It took 19 s, and only because a new leader polled
everyone. An idle root does not poll settled members, and a simulated crash closes no connection. Relying on the transport's
keepalive timeout would take 3 minutes. Hosts probe their gateway every 1.5 s once a run has started, so the recorder
counts a host as offline after 8 s without a message. This affects neither routing nor the search.
