package org.treeplan.node.plans;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * A {@link PlanVersion} in a {@link DateStore}'s index. The garbage collector may evict the
 * version, which is then read from its segment again, so no number of dates or revisions exhausts
 * the heap. Not thread-safe.
 */
final class VersionEntry {
  /** A new version of up to this size is never evicted, so typical plans need no disk access. */
  private static final long MAX_RETAINED_BYTES = 32 << 10;

  final SegmentName segment;
  final boolean isReserved;
  private final boolean isOptedOut;
  final long byteCount;
  boolean isPinned;

  private final Path file;
  private final int plansHash;
  private @Nullable PlanVersion retained;
  private @Nullable SoftReference<PlanVersion> cached;

  VersionEntry(PlanVersion version, SegmentName segment, Path file, boolean isPinned) {
    this.segment = segment;
    this.file = file;
    this.isPinned = isPinned;
    isReserved = version.isReserved();
    isOptedOut = version.isOptedOut();
    byteCount = version.getSubmitted().countBytes();
    boolean isShared = segment.agent().isEmpty();
    plansHash = isShared ? 0 : hashPlans(version.getPlans());
    cached = isShared ? null : new SoftReference<>(version);
    retained = isShared || byteCount <= MAX_RETAINED_BYTES ? version : null;
  }

  /** Has no effect in a shared segment, which would have to be read whole for each agent. */
  void permitEviction() {
    if (cached != null) {
      retained = null;
    }
  }

  boolean hasPlans(PlanSet plans) {
    return (retained != null || plansHash == hashPlans(plans)) && getVersion().hasPlans(plans);
  }

  /** An opt-out keeps the counted version, so that damage to its own file loses no counted plan. */
  boolean isRetainedBeside(PlanVersion newer) {
    boolean isReplaced = isOptedOut == newer.isOptedOut() && hasPlans(newer.getPlans());
    return !isReserved && (newer.isReserved() || (isPinned && !isReplaced));
  }

  /** Throws a {@link RefusedException} if an evicted version cannot be read. */
  PlanVersion getVersion() {
    PlanVersion version = retained != null ? retained : Objects.requireNonNull(cached).get();
    if (version == null) {
      version = readVersion();
      cached = new SoftReference<>(version);
    }
    return version;
  }

  /** A segment has at most an agent's current and its reserved version. */
  private PlanVersion readVersion() {
    var matches = new ArrayList<PlanVersion>();
    try {
      SegmentFile.readEntries(
          file,
          (agent, version) -> {
            if (version.isReserved() == isReserved) {
              matches.add(version);
            }
          });
      return matches.stream().findFirst().orElseThrow(() -> new IOException("the file is damaged"));
    } catch (IOException e) {
      throw DiskErrors.createRefusal(file, e);
    }
  }

  private static int hashPlans(PlanSet plans) {
    return IntStream.range(0, plans.getPlanCount())
        .map(
            index ->
                Arrays.hashCode(plans.getWatts(index)) + Long.hashCode(plans.getLocalCost(index)))
        .reduce(0, (hash, next) -> 31 * hash + next);
  }
}
