# 1212: A damaged bound, and two faulty accusers (leads of 0607)

**Found by** a model author of expected failures (journal 1202).

## The bound

**How it showed.** One flipped bit in the root's output committed a bound of 16.9 MW beside a peak of 146 kW.

**Cause.** The tokens' checksums cover the total, but nothing covered the bound.

**Fix.** The notice of a round has a copy of the bound, and the coordinator excludes a root whose round differs from it. A comparison with the peak was not built, since it misses the low bits.

**Limit.** A root that computes a wrong bound states it twice. Only the root sees the sums that prove it. The stop report has no copy.

**Tests.** The two cases of the bound in `FaultyRoleTest`, which fail without the comparison. **Cost:** a few bytes per round.

## The accusers

**How it showed.** Two faulty collectors in turn accused a healthy holder, which was excluded and named.

**Cause.** Two accusers confirmed the fault of a role, although a dispute about a member already took three.

**Fix.** Both take three.

**No threshold removes the limit.** The accusation is about a sealed message, which the coordinator must not read. It therefore receives the same messages from a faulty agent with k healthy accusers as from a healthy
one with k faulty accusers. A rule that names the first also names the second.

**Tests.** `FaultyRoleTest.twoFaultyCollectorsDoNotConvictAHolder`, which failed before, and an expected failure with three.

**Cost.** A faulty role takes one more change of a holder, collector or root. Seed 970136 of `RANDOM` takes another course and no longer shows the leak of repeated revisions, which stays open (`SubtractionTest.proportionalRevisionsHideAnother`).
