package org.treeplan.protocol.wire;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Reads what a {@link WireWriter} wrote, from a range of an array. Not thread-safe. */
final class WireReader {
  private final byte[] array;
  private final int end;
  private int position;

  WireReader(byte[] array, int start, int end) {
    this.array = array;
    this.end = end;
    position = start;
  }

  int getRemainingBytes() {
    return end - position;
  }

  long readVarint() {
    long bits = 0;
    for (int shift = 0, index = position; shift < Long.SIZE; shift += 7, index++) {
      if (index >= end) {
        throw new BufferUnderflowException();
      }
      bits |= (array[index] & 0x7FL) << shift;
      if (array[index] >= 0) {
        position = index + 1;
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw new MalformedDataException("varint is longer than 10 bytes");
  }

  int readInt() {
    long value = readVarint();
    if (value != (int) value) {
      throw new MalformedDataException(value + " does not fit an int");
    }
    return (int) value;
  }

  /** Reads an integer from 0 to {@code limit - 1}. */
  int readIndex(int limit) {
    long value = readVarint();
    if (value < 0 || value >= limit) {
      throw new MalformedDataException(
          "index or count is " + value + ", expected 0 to " + (limit - 1));
    }
    return (int) value;
  }

  /** Reads an element count that the remaining input can satisfy. */
  int readCount(int elementBytes) {
    int count = readIndex(Integer.MAX_VALUE);
    if ((long) count * elementBytes > getRemainingBytes()) {
      throw new BufferUnderflowException();
    }
    return count;
  }

  byte readByte() {
    return (byte) readVarint();
  }

  float readFloat() {
    return Float.intBitsToFloat(readInt());
  }

  byte[] readBytes() {
    int count = readCount(1);
    int start = skipBytes(count);
    return Arrays.copyOfRange(array, start, start + count);
  }

  int[] readInts() {
    int[] values = new int[readCount(Integer.BYTES)];
    int start = skipBytes(values.length * Integer.BYTES);
    for (int i = 0; i < values.length; i++) {
      values[i] = (int) WireWriter.INTS.get(array, start + i * Integer.BYTES);
    }
    return values;
  }

  long[] readLongs() {
    long[] values = new long[readCount(Long.BYTES)];
    int start = skipBytes(values.length * Long.BYTES);
    for (int i = 0; i < values.length; i++) {
      values[i] = (long) WireWriter.LONGS.get(array, start + i * Long.BYTES);
    }
    return values;
  }

  /** Returns a little-endian view of the next {@code byteCount} bytes, which must be present. */
  ByteBuffer readSlice(int byteCount) {
    return ByteBuffer.wrap(array, skipBytes(byteCount), byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the index of the first skipped byte. */
  private int skipBytes(int byteCount) {
    position += byteCount;
    return position - byteCount;
  }
}
