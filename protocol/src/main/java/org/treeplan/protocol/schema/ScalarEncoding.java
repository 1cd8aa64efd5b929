package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;

/** The encoding of a number, a boolean or a byte string. */
final class ScalarEncoding extends ValueEncoding {
  private final FieldDescriptorProto.Type type;
  private final Class<?> javaType;

  ScalarEncoding(FieldDescriptorProto.Type type, Class<?> javaType) {
    this.type = type;
    this.javaType = javaType;
  }

  @Override
  int getWireType() {
    return switch (type) {
      case TYPE_SFIXED32, TYPE_FLOAT -> WireFormat.WIRETYPE_FIXED32;
      case TYPE_SFIXED64, TYPE_DOUBLE -> WireFormat.WIRETYPE_FIXED64;
      case TYPE_BYTES, TYPE_STRING -> WireFormat.WIRETYPE_LENGTH_DELIMITED;
      default -> WireFormat.WIRETYPE_VARINT;
    };
  }

  void writeBits(WireWriter output, long bits) {
    switch (type) {
      case TYPE_BOOL -> output.writeVarint(bits == 0 ? 0 : 1);
      case TYPE_SFIXED32, TYPE_FLOAT -> output.writeFixed(bits, Integer.BYTES);
      case TYPE_SFIXED64, TYPE_DOUBLE -> output.writeFixed(bits, Long.BYTES);
      default -> output.writeVarint(CodedOutputStream.encodeZigZag64(bits));
    }
  }

  @Override
  void writeValue(WireWriter output, Object value) {
    if (isByteString()) {
      byte[] bytes = toBytes(value);
      output.writeVarint(bytes.length);
      output.writeBytes(bytes);
    } else {
      writeBits(output, toBits(value));
    }
  }

  @Override
  Object readValue(CodedInputStream input) throws IOException {
    return switch (type) {
      case TYPE_BOOL -> input.readBool();
      case TYPE_FLOAT -> input.readFloat();
      case TYPE_DOUBLE -> input.readDouble();
      case TYPE_SINT32 -> input.readSInt32();
      case TYPE_SFIXED32 -> input.readSFixed32();
      case TYPE_SFIXED64 -> input.readSFixed64();
      case TYPE_SINT64 -> input.readSInt64();
      default -> fromBytes(input.readByteArray());
    };
  }

  @Override
  boolean isDefault(Object value) {
    return isByteString() ? toBytes(value).length == 0 : toBits(value) == 0;
  }

  @Override
  Object createDefault() {
    return switch (type) {
      case TYPE_BOOL -> false;
      case TYPE_FLOAT -> 0f;
      case TYPE_DOUBLE -> 0d;
      case TYPE_SINT32, TYPE_SFIXED32 -> 0;
      case TYPE_SINT64, TYPE_SFIXED64 -> 0L;
      default -> fromBytes(new byte[0]);
    };
  }

  private boolean isByteString() {
    return type == FieldDescriptorProto.Type.TYPE_BYTES || javaType == String.class;
  }

  /** All NaN values have the same bits. */
  private long toBits(Object value) {
    return switch (type) {
      case TYPE_BOOL -> (Boolean) value ? 1 : 0;
      case TYPE_FLOAT -> Float.floatToIntBits((Float) value);
      case TYPE_DOUBLE -> Double.doubleToLongBits((Double) value);
      default -> ((Number) value).longValue();
    };
  }

  /** A single byte is never omitted, so the length of a message does not depend on a ciphertext. */
  private byte[] toBytes(Object value) {
    if (value instanceof byte[] bytes) {
      return bytes;
    } else if (value instanceof String text) {
      return text.getBytes(StandardCharsets.UTF_8);
    }
    return value instanceof BitSet bits ? bits.toByteArray() : new byte[] {(Byte) value};
  }

  private Object fromBytes(byte[] bytes) {
    if (javaType == byte[].class) {
      return bytes;
    } else if (javaType == String.class) {
      return new String(bytes, StandardCharsets.UTF_8);
    } else if (javaType == BitSet.class) {
      return BitSet.valueOf(bytes);
    } else if (bytes.length > 1) {
      throw new MalformedDataException("a field of one byte has " + bytes.length + " bytes");
    }
    return bytes.length == 0 ? (byte) 0 : bytes[0];
  }
}
