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
              (out, value) -> out.writeVarint(0x100 | (0xFF & (Byte) value)),
              in -> (byte) readVarint(in)),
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
              (out, value) -> out.writeVarint(Float.floatToIntBits((Float) value)),
              in -> Float.intBitsToFloat(readInt(in))),
          define(
              double.class,
              (out, value) -> out.writeVarint(Double.doubleToLongBits((Double) value)),
              in -> Double.longBitsToDouble(readVarint(in))),
          define(
              byte[].class,
              (out, value) -> writeBytes(out, (byte[]) value),
              PrimitiveEncodings::readBytes),
          define(
              String.class,
              (out, value) -> writeBytes(out, ((String) value).getBytes(StandardCharsets.UTF_8)),
              in -> new String(readBytes(in), StandardCharsets.UTF_8)),
          define(
              BitSet.class,
              (out, value) -> writeBytes(out, ((BitSet) value).toByteArray()),
              in -> BitSet.valueOf(readBytes(in))),
          define(
              int[].class,
              (out, value) ->
                  out.reserveArray(((int[]) value).length, Integer.BYTES)
                      .asIntBuffer()
                      .put((int[]) value),
              in -> {
                int[] values = new int[readCount(in, Integer.BYTES)];
                readSlice(in, values.length * Integer.BYTES).asIntBuffer().get(values);
                return values;
              }),
          define(
              long[].class,
              (out, value) ->
                  out.reserveArray(((long[]) value).length, Long.BYTES)
                      .asLongBuffer()
                      .put((long[]) value),
              in -> {
                long[] values = new long[readCount(in, Long.BYTES)];
                readSlice(in, values.length * Long.BYTES).asLongBuffer().get(values);
                return values;
              }),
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

  private static long readVarint(ByteBuffer input) {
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

  private static int readInt(ByteBuffer input) {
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

  private static void writeBytes(WireWriter output, byte[] bytes) {
    output.reserveArray(bytes.length, 1).put(bytes);
  }

  private static byte[] readBytes(ByteBuffer input) {
    byte[] bytes = new byte[readCount(input, 1)];
    input.get(bytes);
    return bytes;
  }
}
