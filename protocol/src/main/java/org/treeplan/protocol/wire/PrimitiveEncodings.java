package org.treeplan.protocol.wire;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The encodings of scalars, primitive arrays, strings and bit sets. */
final class PrimitiveEncodings {
  private static final Map<Class<?>, Encoding> BY_TYPE =
      Map.ofEntries(
          define(
              boolean.class,
              (out, value) -> out.writeVarint((Boolean) value ? 1 : 0),
              in -> readIndex(in, 2) == 1),
          define(
              byte.class,
              (out, value) -> out.writeByte((Byte) value),
              PrimitiveEncodings::readByte),
          define(
              int.class,
              (out, value) -> out.writeVarint((Integer) value),
              PrimitiveEncodings::readInt),
          define(
              Integer.class,
              (out, value) -> out.writeVarint((Integer) value),
              PrimitiveEncodings::readInt),
          define(
              long.class,
              (out, value) -> out.writeVarint((Long) value),
              PrimitiveEncodings::readVarint),
          define(
              Long.class,
              (out, value) -> out.writeVarint((Long) value),
              PrimitiveEncodings::readVarint),
          define(
              float.class,
              (out, value) -> out.writeFloat((Float) value),
              PrimitiveEncodings::readFloat),
          define(
              double.class,
              (out, value) -> out.writeVarint(Double.doubleToLongBits((Double) value)),
              in -> Double.longBitsToDouble(readVarint(in))),
          define(
              byte[].class,
              (out, value) -> out.writeBytes((byte[]) value),
              PrimitiveEncodings::readBytes),
          define(
              String.class,
              (out, value) -> out.writeBytes(((String) value).getBytes(StandardCharsets.UTF_8)),
              in -> new String(readBytes(in), StandardCharsets.UTF_8)),
          define(
              BitSet.class,
              (out, value) -> out.writeBytes(((BitSet) value).toByteArray()),
              in -> BitSet.valueOf(readBytes(in))),
          define(
              int[].class,
              (out, value) -> out.writeInts((int[]) value),
              PrimitiveEncodings::readInts),
          define(
              long[].class,
              (out, value) -> out.writeLongs((long[]) value),
              PrimitiveEncodings::readLongs),
          define(
              float[].class,
              (out, value) ->
                  out.reserveArray(((float[]) value).length, Float.BYTES)
                      .asFloatBuffer()
                      .put((float[]) value),
              in -> {
                float[] values = new float[readCount(in, Float.BYTES)];
                readSlice(in, values.length * Float.BYTES).asFloatBuffer().get(values);
                return values;
              }),
          define(
              double[].class,
              (out, value) ->
                  out.reserveArray(((double[]) value).length, Double.BYTES)
                      .asDoubleBuffer()
                      .put((double[]) value),
              in -> {
                double[] values = new double[readCount(in, Double.BYTES)];
                readSlice(in, values.length * Double.BYTES).asDoubleBuffer().get(values);
                return values;
              }));

  private PrimitiveEncodings() {}

  static @Nullable Encoding findEncoding(Class<?> type) {
    return BY_TYPE.get(type);
  }

  /** Reads an integer from 0 to {@code limit - 1}. */
  static int readIndex(ByteBuffer input, int limit) {
    long value = readVarint(input);
    if (value < 0 || value >= limit) {
      throw new MalformedDataException(
          "index or count is " + value + ", expected 0 to " + (limit - 1));
    }
    return (int) value;
  }

  /** Reads an element count that the remaining input can satisfy. */
  static int readCount(ByteBuffer input, int elementBytes) {
    int count = readIndex(input, Integer.MAX_VALUE);
    if (count > input.remaining() / elementBytes) {
      throw new BufferUnderflowException();
    }
    return count;
  }

  private static Map.Entry<Class<?>, Encoding> define(
      Class<?> type, BiConsumer<WireWriter, Object> writer, Function<ByteBuffer, ?> reader) {
    return Map.entry(type, new Encoding(writer, reader));
  }

  static long readVarint(ByteBuffer input) {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = input.get();
      bits |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw new MalformedDataException("varint is longer than 10 bytes");
  }

  static int readInt(ByteBuffer input) {
    long value = readVarint(input);
    if (value != (int) value) {
      throw new MalformedDataException(value + " does not fit an int");
    }
    return (int) value;
  }

  private static ByteBuffer readSlice(ByteBuffer input, int byteCount) {
    ByteBuffer slice = input.slice(input.position(), byteCount).order(ByteOrder.LITTLE_ENDIAN);
    input.position(input.position() + byteCount);
    return slice;
  }

  static byte readByte(ByteBuffer input) {
    return (byte) readVarint(input);
  }

  static float readFloat(ByteBuffer input) {
    return Float.intBitsToFloat(readInt(input));
  }

  static int[] readInts(ByteBuffer input) {
    int[] values = new int[readCount(input, Integer.BYTES)];
    readSlice(input, values.length * Integer.BYTES).asIntBuffer().get(values);
    return values;
  }

  static long[] readLongs(ByteBuffer input) {
    long[] values = new long[readCount(input, Long.BYTES)];
    readSlice(input, values.length * Long.BYTES).asLongBuffer().get(values);
    return values;
  }

  static byte[] readBytes(ByteBuffer input) {
    byte[] bytes = new byte[readCount(input, 1)];
    input.get(bytes);
    return bytes;
  }
}
