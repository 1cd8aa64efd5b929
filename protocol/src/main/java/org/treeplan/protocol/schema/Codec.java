package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.Arrays;

/**
 * Encodes a record or sealed interface as the Protocol Buffers message of the same name in {@code
 * protocol/src/main/proto}. Components and permitted subtypes bind to the fields with their names
 * in snake case. Thread-safe.
 *
 * <pre>
 * record                   message
 * sealed interface         message with one oneof; a sealed subtype is one field or is flattened
 * enum                     enum; a value may have the enum's name as a prefix
 * boolean, float, double   bool, float, double
 * int, long                sint32 or sfixed32, sint64 or sfixed64
 * String                   string
 * byte[], BitSet, byte     bytes
 * MaskedReply              bytes; see ReplyEncoding
 * int[], long[]            repeated sfixed32, repeated sfixed64
 * float[], double[]        repeated float, repeated double
 * List, Optional           repeated, optional
 * </pre>
 *
 * <p>Other classes have no encoding, which keeps plan sets and secrets out of every message.
 *
 * <p>Encoding is deterministic: fields are in ascending order, and scalars with the default value
 * are omitted. Decoding discards unknown fields, so a signature must be verified on the received
 * bytes. It allocates in proportion to its input.
 */
public final class Codec<T> {
  private static final Schema PROTOCOL_SCHEMA = Schema.readResource("protocol.binpb");

  private final Class<T> type;
  private final MessageEncoding encoding;

  private Codec(Class<T> type, SchemaBinder binder) {
    this.type = type;
    this.encoding = binder.bindRoot(type);
  }

  /**
   * Returns the codec of {@code type}, or throws if it disagrees with its message. Keep the result.
   */
  public static <T> Codec<T> of(Class<T> type) {
    return of(type, PROTOCOL_SCHEMA);
  }

  /** Like {@link #of(Class)}, for a message of another {@code schema}. */
  public static <T> Codec<T> of(Class<T> type, Schema schema) {
    return new Codec<>(type, new SchemaBinder(schema, /* isStrict= */ false));
  }

  /** Like {@link #of(Class)}, but refuses a field that is neither defined nor reserved. */
  public static <T> Codec<T> createStrict(Class<T> type) {
    return new Codec<>(type, new SchemaBinder(PROTOCOL_SCHEMA, /* isStrict= */ true));
  }

  /** Replaces the content of {@code output} by the encoding of {@code value}. */
  public void write(WireWriter output, T value) {
    output.clear();
    encoding.writeFields(output, value);
  }

  public byte[] encode(T value) {
    WireWriter output = new WireWriter();
    write(output, value);
    return Arrays.copyOf(output.getArray(), output.getLength());
  }

  /** Decodes one value, or throws {@link MalformedDataException}. */
  public T decode(byte[] bytes) {
    return decode(bytes, 0, bytes.length);
  }

  /** Decodes the indexes [{@code start}, {@code end}) like {@link #decode(byte[])}. */
  public T decode(byte[] bytes, int start, int end) {
    CodedInputStream input = CodedInputStream.newInstance(bytes, start, end - start);
    // Saves a copy of each packed array. No decoded value refers to bytes.
    input.enableAliasing(true);
    try {
      return type.cast(encoding.readFields(input));
    } catch (IOException e) {
      throw new MalformedDataException(
          "invalid " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }
}
