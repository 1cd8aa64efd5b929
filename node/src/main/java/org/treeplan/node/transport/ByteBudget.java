package org.treeplan.node.transport;

/** Accounts for buffer memory that all connections share. Modified only on the event loop. */
final class ByteBudget {
  private final long limitBytes;
  private long usedBytes;

  ByteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  long getFreeBytes() {
    return limitBytes - usedBytes;
  }

  void reserve(long byteCount) {
    usedBytes += byteCount;
  }

  void release(long byteCount) {
    usedBytes -= byteCount;
  }
}
