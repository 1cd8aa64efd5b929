# The operator's API, schedule and dashboard

These choices were made by reasoning about failures and checked by tests. None was made for speed,
so there are no timings.

## Who opens the daily run

Problem: exactly one run per day, unattended, although any replica can die at any moment and an
append can be applied twice.

| Option | Result |
| --- | --- |
| cron and `treeplan run` | Rejected: one unreplicated machine decides whether the day is planned |
| A "last opened date" setting beside the run | Rejected: two commands, so a crash between them repeats or skips a day |
| The schedule inside the state machine | Rejected: replicas with different time zone databases would diverge |
| The leader checks each second; the run's nonce derives from its date | Chosen. No scheduler state. 365 simulated days gave 365 runs, one with 92 slots and one with 100 |

The check reads local state first and takes a read barrier only when a run is due, because a barrier
is a log entry and an idle ledger should not sync once a second.

A DST gap can reorder the times: 02:30 resolves to 03:30, after a 03:00 cutoff. The earlier time now
keeps its nominal distance from the later one. The first version subtracted from an
`OffsetDateTime` and reported `02:30+02:00`, the right instant at a local time that does not exist.

## Where the token is checked

Checking it against local state before the read is the usual filter design, and is wrong twice: a
replica with an empty disk answers 401, which clients do not retry elsewhere, and a lagging one
accepts a revoked token. The check is therefore inside the linearizable read, at no extra barrier.
Final runs and replica health use the local check on purpose, since they are needed most when there
is no quorum. The cost is that an isolated replica serves them to a token revoked elsewhere.

Wrong guess: that a header reaches the handler as it was sent. A test sent `valid` and then `VALID`
on one connection and got 200 twice, because Jetty's per-connection header cache ignores case by
default. It is now case-sensitive.

## Default `start_at`

A run starts once all homes have joined, so the default matters only when some are absent, which at
40,000 homes is always. Starting at once makes round 0 all standard profiles, and then each join
must not raise the cost. Starting late wastes a short window. The default waits 30 s or a quarter
of the window, whichever is less; a run that idles until its cutoff anyway waits until 30 minutes
before it.

## Dashboard updates

Polling was chosen over server-sent events. A stream from a deposed replica goes silently stale,
whereas each poll is a linearizable read that fails visibly. The page fetches only rounds that it
lacks, and drops those newer than the run summary, so figures and charts show the same round. The
dashboard and `report.html` are each one file with the same chart code (uPlot) and a
Content-Security-Policy that admits one script by its hash.

## Trial on real processes

With 2,000 agents, one of four hosts dead, and the ledger leader killed just after `schedule set`,
the new leader opened the run within 2 s of `open_at`. It was final 4 s before the cutoff, with the
1,500 online homes joined. The trial showed that `export --output` wrote an owner-only file, which a
gateway under another user cannot read; it now uses the umask.

## UFTP

The 92-, 96- and 100-slot messages validate against `UFTP-agr-dso.xsd` from
shapeshifter/shapeshifter-specification. The schema is not part of this repository, so that test
runs only with `-Duftp.schema=<path>`; the structural tests always run.
