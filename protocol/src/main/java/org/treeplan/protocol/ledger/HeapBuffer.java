package org.treeplan.protocol.ledger;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/** The {@link AppendBuffer} of a state without a disk. */
final class HeapBuffer extends ByteArrayOutputStream implements AppendBuffer {
  @Override
  public void append(byte[] bytes) {
    writeBytes(bytes);
  }

  @Override
  public synchronized byte[] read(long offset, int length) {
    return Arrays.copyOfRange(buf, (int) offset, (int) offset + length);
  }

  @Override
  public void retain() {}

  @Override
  public void close() {}
}
