package org.treeplan.protocol.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A reusable, growable output buffer. Not thread-safe. */
public final class WireWriter {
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
    while ((bits & ~0x7FL) != 0) {
      array[length++] = (byte) (bits | 0x80);
      bits >>>= 7;
    }
    array[length++] = (byte) bits;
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
    reserveArray(values.length, 1).put(values);
  }

  void writeInts(int[] values) {
    reserveArray(values.length, Integer.BYTES).asIntBuffer().put(values);
  }

  void writeLongs(long[] values) {
    reserveArray(values.length, Long.BYTES).asLongBuffer().put(values);
  }

  /** Writes {@code elementCount} and returns a little-endian view to put the elements in. */
  ByteBuffer reserveArray(int elementCount, int elementBytes) {
    writeVarint(elementCount);
    int byteCount = Math.multiplyExact(elementCount, elementBytes);
    ensureCapacity(byteCount);
    length += byteCount;
    return ByteBuffer.wrap(array, length - byteCount, byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount > array.length - length) {
      array = Arrays.copyOf(array, Math.max(Math.addExact(length, byteCount), 2 * array.length));
    }
  }
}
