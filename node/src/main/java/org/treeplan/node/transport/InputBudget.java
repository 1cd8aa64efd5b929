package org.treeplan.node.transport;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Bounds the incomplete input frames of many connections. A new frame evicts the oldest ones, so
 * peers that send slowly cannot hold the memory that others need. Used only on the event loop.
 */
final class InputBudget {
  private final Map<FrameReader, Integer> lengthsByReader = new LinkedHashMap<>();
  private final long limitBytes;
  private long usedBytes;

  InputBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns false if {@code length} exceeds the whole budget. */
  boolean reserveFrame(FrameReader reader, int length) {
    if (length > limitBytes) {
      return false;
    }
    while (usedBytes + length > limitBytes) {
      lengthsByReader.keySet().iterator().next().skipFrame();
    }
    lengthsByReader.put(reader, length);
    usedBytes += length;
    return true;
  }

  void releaseFrame(FrameReader reader) {
    usedBytes -= Objects.requireNonNull(lengthsByReader.remove(reader));
  }
}
