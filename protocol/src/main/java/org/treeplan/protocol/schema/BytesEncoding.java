package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;

/** The encoding of the types that are one byte string. */
final class BytesEncoding extends ValueEncoding {
  enum Kind {
    ARRAY,
    STRING,
    BIT_SET,
    /** Never omitted, so the length of a message does not depend on a ciphertext. */
    SINGLE_BYTE
  }

  private static final byte[] EMPTY = {};

  private final Kind kind;

  BytesEncoding(Kind kind) {
    this.kind = kind;
  }

  @Override
  void writeValue(WireWriter output, Object value) throws IOException {
    byte[] bytes = toBytes(value);
    output.getStream(bytes.length).writeByteArrayNoTag(bytes);
  }

  @Override
  Object readValue(CodedInputStream input) throws IOException {
    return fromBytes(input.readByteArray());
  }

  @Override
  boolean isDefault(Object value) {
    return countBytes(value) == 0;
  }

  @Override
  Object createDefault() {
    return fromBytes(EMPTY);
  }

  private int countBytes(Object value) {
    return switch (kind) {
      case ARRAY, STRING -> toBytes(value).length;
      case BIT_SET -> (((BitSet) value).length() + Byte.SIZE - 1) / Byte.SIZE;
      case SINGLE_BYTE -> 1;
    };
  }

  private byte[] toBytes(Object value) {
    return switch (kind) {
      case ARRAY -> (byte[]) value;
      case STRING -> ((String) value).getBytes(StandardCharsets.UTF_8);
      case BIT_SET -> ((BitSet) value).toByteArray();
      case SINGLE_BYTE -> new byte[] {(Byte) value};
    };
  }

  private Object fromBytes(byte[] bytes) {
    return switch (kind) {
      case ARRAY -> bytes;
      case STRING -> new String(bytes, StandardCharsets.UTF_8);
      case BIT_SET -> BitSet.valueOf(bytes);
      case SINGLE_BYTE -> {
        if (bytes.length > 1) {
          throw new MalformedDataException("a field of one byte has " + bytes.length + " bytes");
        }
        yield bytes.length == 0 ? (byte) 0 : bytes[0];
      }
    };
  }
}
