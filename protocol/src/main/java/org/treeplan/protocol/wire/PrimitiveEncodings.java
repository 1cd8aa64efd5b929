package org.treeplan.protocol.wire;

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
              in -> in.readIndex(2) == 1),
          define(byte.class, (out, value) -> out.writeByte((Byte) value), WireReader::readByte),
          define(int.class, (out, value) -> out.writeVarint((Integer) value), WireReader::readInt),
          define(
              Integer.class, (out, value) -> out.writeVarint((Integer) value), WireReader::readInt),
          define(long.class, (out, value) -> out.writeVarint((Long) value), WireReader::readVarint),
          define(Long.class, (out, value) -> out.writeVarint((Long) value), WireReader::readVarint),
          define(float.class, (out, value) -> out.writeFloat((Float) value), WireReader::readFloat),
          define(
              double.class,
              (out, value) -> out.writeVarint(Double.doubleToLongBits((Double) value)),
              in -> Double.longBitsToDouble(in.readVarint())),
          define(
              byte[].class, (out, value) -> out.writeBytes((byte[]) value), WireReader::readBytes),
          define(
              String.class,
              (out, value) -> out.writeBytes(((String) value).getBytes(StandardCharsets.UTF_8)),
              in -> new String(in.readBytes(), StandardCharsets.UTF_8)),
          define(
              BitSet.class,
              (out, value) -> out.writeBytes(((BitSet) value).toByteArray()),
              in -> BitSet.valueOf(in.readBytes())),
          define(int[].class, (out, value) -> out.writeInts((int[]) value), WireReader::readInts),
          define(
              long[].class, (out, value) -> out.writeLongs((long[]) value), WireReader::readLongs),
          define(
              float[].class,
              (out, value) ->
                  out.reserveSlice(((float[]) value).length, Float.BYTES)
                      .asFloatBuffer()
                      .put((float[]) value),
              in -> {
                float[] values = new float[in.readCount(Float.BYTES)];
                in.readSlice(values.length * Float.BYTES).asFloatBuffer().get(values);
                return values;
              }),
          define(
              double[].class,
              (out, value) ->
                  out.reserveSlice(((double[]) value).length, Double.BYTES)
                      .asDoubleBuffer()
                      .put((double[]) value),
              in -> {
                double[] values = new double[in.readCount(Double.BYTES)];
                in.readSlice(values.length * Double.BYTES).asDoubleBuffer().get(values);
                return values;
              }));

  private PrimitiveEncodings() {}

  static @Nullable Encoding findEncoding(Class<?> type) {
    return BY_TYPE.get(type);
  }

  private static Map.Entry<Class<?>, Encoding> define(
      Class<?> type, BiConsumer<WireWriter, Object> writer, Function<WireReader, ?> reader) {
    return Map.entry(type, new Encoding(writer, reader));
  }
}
