package org.treeplan.protocol.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A reusable, growable output buffer. Not thread-safe. */
public final class WireWriter {
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] array = new byte[256];
  private int length;

  public void clear() {
    length = 0;
  }

  /** Returns the backing array, whose first {@link #getLength} bytes are the output. */
  public byte[] getArray() {
    return array;
  }

  public int getLength() {
    return length;
  }

  /** Writes a zigzag LEB128 integer. */
  void writeVarint(long value) {
    ensureCapacity(10);
    long bits = (value << 1) ^ (value >> 63);
    int index = length;
    while ((bits & ~0x7FL) != 0) {
      array[index++] = (byte) (bits | 0x80);
      bits >>>= 7;
    }
    array[index] = (byte) bits;
    length = index + 1;
  }

  /** Writes two bytes for any value, so the length of a message does not depend on a ciphertext. */
  void writeByte(byte value) {
    writeVarint(0x100 | (0xFF & value));
  }

  void writeFloat(float value) {
    writeVarint(Float.floatToIntBits(value));
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the versioned format.
  void writeEnum(Enum<?> value) {
    writeVarint(value.ordinal());
  }

  void writeBytes(byte[] values) {
    int start = reserveArray(values.length, 1);
    System.arraycopy(values, 0, array, start, values.length);
  }

  void writeInts(int[] values) {
    int start = reserveArray(values.length, Integer.BYTES);
    for (int i = 0; i < values.length; i++) {
      INTS.set(array, start + i * Integer.BYTES, values[i]);
    }
  }

  void writeLongs(long[] values) {
    int start = reserveArray(values.length, Long.BYTES);
    for (int i = 0; i < values.length; i++) {
      LONGS.set(array, start + i * Long.BYTES, values[i]);
    }
  }

  /** Writes {@code elementCount} and returns a little-endian view to put the elements in. */
  ByteBuffer reserveSlice(int elementCount, int elementBytes) {
    int start = reserveArray(elementCount, elementBytes);
    return ByteBuffer.wrap(array, start, length - start).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Writes {@code elementCount} and returns the index of the first element's bytes. */
  private int reserveArray(int elementCount, int elementBytes) {
    writeVarint(elementCount);
    int byteCount = Math.multiplyExact(elementCount, elementBytes);
    ensureCapacity(byteCount);
    length += byteCount;
    return length - byteCount;
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount > array.length - length) {
      array = Arrays.copyOf(array, Math.max(Math.addExact(length, byteCount), 2 * array.length));
    }
  }
}
