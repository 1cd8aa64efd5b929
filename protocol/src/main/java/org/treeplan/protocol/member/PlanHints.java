package org.treeplan.protocol.member;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Where searches have found their digests, each of which is keyed by its agent and date. A hint is
 * verified by its digest, so an outdated one only costs a search. Thread-safe.
 */
final class PlanHints {
  /** Both ranks count from the oldest, so that later submissions and runs do not change them. */
  record Location(int versionRank, int groupRank, int planIndex) {}

  /** Covers a home's seen totals of two dates with an amendment every 15 minutes. */
  private static final int MAX_COUNT = 1024;

  private final Map<Long, Location> locationsByDigest =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  synchronized Optional<Location> findLocation(long digest) {
    return Optional.ofNullable(locationsByDigest.get(digest));
  }

  synchronized void putLocation(long digest, Location location) {

    locationsByDigest.put(digest, location);
    if (locationsByDigest.size() > MAX_COUNT) {
      locationsByDigest.remove(locationsByDigest.keySet().iterator().next());
    }
  }
}
