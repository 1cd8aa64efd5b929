package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.reflect.Field;

/** The encoding of a number or boolean. Its methods on {@code bits} avoid boxing. */
final class NumberEncoding extends ValueEncoding {
  private final FieldDescriptorProto.Type type;

  NumberEncoding(FieldDescriptorProto.Type type) {
    this.type = type;
  }

  @Override
  int getWireType() {
    return switch (type) {
      case TYPE_SFIXED32, TYPE_FLOAT -> WireFormat.WIRETYPE_FIXED32;
      case TYPE_SFIXED64, TYPE_DOUBLE -> WireFormat.WIRETYPE_FIXED64;
      default -> WireFormat.WIRETYPE_VARINT;
    };
  }

  /** Returns the bits of the primitive {@code field}. All NaN values have the same bits. */
  long getBits(Field field, Object record) throws IllegalAccessException {
    return switch (type) {
      case TYPE_BOOL -> field.getBoolean(record) ? 1 : 0;
      case TYPE_FLOAT -> Float.floatToIntBits(field.getFloat(record));
      case TYPE_DOUBLE -> Double.doubleToLongBits(field.getDouble(record));
      case TYPE_SINT32, TYPE_SFIXED32 -> field.getInt(record);
      default -> field.getLong(record);
    };
  }

  void writeBits(CodedOutputStream output, long bits) throws IOException {
    switch (type) {
      case TYPE_BOOL -> output.writeBoolNoTag(bits != 0);
      case TYPE_SFIXED32, TYPE_FLOAT -> output.writeFixed32NoTag((int) bits);
      case TYPE_SFIXED64, TYPE_DOUBLE -> output.writeFixed64NoTag(bits);
      default -> output.writeSInt64NoTag(bits);
    }
  }

  @Override
  void writeValue(WireWriter output, Object value) throws IOException {
    writeBits(output.getStream(0), toBits(value));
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
      default -> input.readSInt64();
    };
  }

  @Override
  boolean isDefault(Object value) {
    return toBits(value) == 0;
  }

  @Override
  Object createDefault() {
    return switch (type) {
      case TYPE_BOOL -> false;
      case TYPE_FLOAT -> 0f;
      case TYPE_DOUBLE -> 0d;
      case TYPE_SINT32, TYPE_SFIXED32 -> 0;
      default -> 0L;
    };
  }

  private long toBits(Object value) {
    return switch (type) {
      case TYPE_BOOL -> (Boolean) value ? 1 : 0;
      case TYPE_FLOAT -> Float.floatToIntBits((Float) value);
      case TYPE_DOUBLE -> Double.doubleToLongBits((Double) value);
      default -> ((Number) value).longValue();
    };
  }
}
