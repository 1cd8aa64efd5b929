package org.treeplan.protocol.wire;

import java.nio.BufferUnderflowException;
import java.util.Arrays;

/**
 * The binary encoding of messages, log entries and snapshots, derived from their record types.
 * Thread-safe.
 *
 * <pre>
 * boolean, byte, int, long, enum   zigzag varint
 * float, double                    varint of the IEEE 754 bits
 * primitive array, String, BitSet  varint count, little-endian elements
 * List, Optional                   varint count, elements
 * record                           components in declaration order
 * sealed interface                 varint of 13 bits of the simple name's hash code, record
 * </pre>
 *
 * <p>Other classes have no encoding, which keeps plan sets and secrets out of every message.
 * Decoding allocates in proportion to its input.
 */
public final class Codec<T> {
  private final Class<T> type;
  private final Encoding encoding;

  private Codec(Class<T> type) {
    this.type = type;
    this.encoding = Encodings.getEncoding(type);
  }

  /** Returns the codec of {@code type}, or throws if it contains a type without an encoding. */
  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type);
  }

  public void write(WireWriter output, T value) {
    encoding.write(output, value);
  }

  public byte[] encode(T value) {
    WireWriter output = new WireWriter();
    write(output, value);
    return Arrays.copyOf(output.getArray(), output.getLength());
  }

  /** Decodes exactly one value, or throws {@link MalformedDataException}. */
  public T decode(byte[] bytes) {
    return decode(bytes, 0, bytes.length);
  }

  /** Decodes the indexes [{@code start}, {@code end}) like {@link #decode(byte[])}. */
  public T decode(byte[] bytes, int start, int end) {
    WireReader input = new WireReader(bytes, start, end);
    T value;
    try {
      value = type.cast(encoding.read(input));
    } catch (BufferUnderflowException e) {
      throw new MalformedDataException("truncated " + type.getSimpleName(), e);
    }
    if (input.getRemainingBytes() > 0) {
      throw new MalformedDataException(
          input.getRemainingBytes() + " bytes follow " + type.getSimpleName());
    }
    return value;
  }
}
