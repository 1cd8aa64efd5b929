package org.treeplan.protocol.wire;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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

  /** Reads one value and advances {@code input}, or throws {@link MalformedDataException}. */
  public T read(ByteBuffer input) {
    ByteOrder order = input.order();
    try {
      return type.cast(encoding.read(input.order(ByteOrder.LITTLE_ENDIAN)));
    } catch (BufferUnderflowException e) {
      throw new MalformedDataException("truncated " + type.getSimpleName(), e);
    } finally {
      input.order(order);
    }
  }

  /** Decodes exactly one value, or throws {@link MalformedDataException}. */
  public T decode(byte[] bytes) {
    return decode(ByteBuffer.wrap(bytes));
  }

  /** Decodes the remaining bytes of {@code input} like {@link #decode(byte[])}. */
  public T decode(ByteBuffer input) {
    T value = read(input);
    if (input.hasRemaining()) {
      throw new MalformedDataException(input.remaining() + " bytes follow " + type.getSimpleName());
    }
    return value;
  }
}
