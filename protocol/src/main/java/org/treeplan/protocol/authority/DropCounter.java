package org.treeplan.protocol.authority;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** Counts one node's dropped and refused messages. Thread-safe. */
public final class DropCounter {
  private final Map<DropReason, AtomicLong> counts = new EnumMap<>(DropReason.class);

  public DropCounter() {
    for (DropReason reason : DropReason.values()) {
      counts.put(reason, new AtomicLong());
    }
  }

  public void recordDrop(DropReason reason) {
    Objects.requireNonNull(counts.get(reason)).incrementAndGet();
  }

  /** Returns {@code condition}, and counts a drop if it is false. */
  public boolean check(boolean condition, DropReason reason) {
    if (!condition) {
      recordDrop(reason);
    }
    return condition;
  }

  public long getCount(DropReason reason) {
    return Objects.requireNonNull(counts.get(reason)).get();
  }
}
