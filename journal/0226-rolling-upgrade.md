# Rolling upgrade

**Problem.** The docs required one release on all replicas, because a replica skipped an unknown field of a log entry that the
others applied. During a rolling upgrade an upgraded follower can become the leader, so an older replica could silently diverge
and then answer queries.

| Option | Verdict |
| --- | --- |
| Document "the leader last" only | An unplanned election breaks it without any sign |
| Negotiate a feature level, and write new fields only when all replicas have them | Keeps old replicas running, but there is no second level yet to test it with |
| Refuse unknown fields in entries and snapshots | Chosen. It is what an unknown entry type already does, and costs one predicate on a path that valid data takes only for reserved numbers |

Messages between hosts still skip unknown fields, because homes upgrade when they like.

`RollingUpgradeIT` restarts with the same build: no second release with this wire version exists. A first design waited for a
final round, which depends on a cutoff and so on the machine's speed. Instead every home submits lower plans after each stage,
and a round must admit them.

**A stall that the test found.** The last revisions were never admitted. The first guess, a rollback for their cost, was wrong: the
test failed again once every single revision lowered the peak. So was the second, stale keys after the restarts: the stall survived a
restart of every process. While the search runs, a home answers a move poll with its join, and the relay holds that until the
next sum of joins, where it counts as late. Late replies do not count as members, so if nearly all homes of a zone wait, no sum can be
opened. Exempting joins would open the sum of a known group of slow homes. Instead, the next sum after such a refusal polls its members again.
