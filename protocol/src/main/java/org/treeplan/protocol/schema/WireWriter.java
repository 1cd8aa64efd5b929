package org.treeplan.protocol.schema;

import com.google.protobuf.CodedOutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A reusable, growable output buffer. Not thread-safe. */
public final class WireWriter {
  private static final int MAX_VARINT_BYTES = 10;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] array = new byte[256];
  private int length;

  /** Returns the backing array, whose first {@link #getLength} bytes are the output. */
  public byte[] getArray() {
    return array;
  }

  public int getLength() {
    return length;
  }

  void clear() {
    length = 0;
  }

  void writeVarint(long value) {
    ensureSpace(MAX_VARINT_BYTES);
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      array[length++] = (byte) (rest | 0x80);
    }
    array[length++] = (byte) rest;
  }

  /** Writes the low {@code byteCount} bytes of {@code value} in little-endian order. */
  void writeFixed(long value, int byteCount) {
    ensureSpace(Long.BYTES);
    LONGS.set(array, length, value);
    length += byteCount;
  }

  void writeBytes(byte[] bytes) {
    ensureSpace(bytes.length);
    System.arraycopy(bytes, 0, array, length, bytes.length);
    length += bytes.length;
  }

  /** Writes the length {@code byteCount}, and returns the buffer for that many bytes of content. */
  ByteBuffer reserveDelimited(int byteCount) {
    writeVarint(byteCount);
    ensureSpace(byteCount);
    length += byteCount;
    return ByteBuffer.wrap(array, length - byteCount, byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Reserves one byte for a length, and returns the index at which the content starts. */
  int startDelimited() {
    writeVarint(0);
    return length;
  }

  /**
   * Fills in the length before {@code start}. A length of several bytes moves the content, which is
   * faster than measuring it first; see journal/0130-protocol-buffers.md.
   */
  void finishDelimited(int start) {
    int byteCount = length - start;
    int shift = CodedOutputStream.computeUInt32SizeNoTag(byteCount) - 1;
    ensureSpace(shift + MAX_VARINT_BYTES);
    if (shift > 0) {
      System.arraycopy(array, start, array, start + shift, byteCount);
    }
    length = start - 1;
    writeVarint(byteCount);
    length += byteCount;
  }

  private void ensureSpace(int byteCount) {
    if (array.length - length < byteCount) {
      array = Arrays.copyOf(array, Math.addExact(array.length, Math.max(array.length, byteCount)));
    }
  }
}
