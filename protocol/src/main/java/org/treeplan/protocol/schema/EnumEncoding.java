package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** The encoding of an enum by the numbers of its schema. */
final class EnumEncoding extends ValueEncoding {
  private final Class<?> type;
  private final Object[] constants;
  private final int[] numbers;

  /** {@code numbers} has one element per constant of {@code type}, in declaration order. */
  EnumEncoding(Class<?> type, int[] numbers) {
    this.type = type;
    this.constants = type.getEnumConstants();
    this.numbers = numbers;
  }

  @Override
  int getWireType() {
    return WireFormat.WIRETYPE_VARINT;
  }

  @Override
  void writeValue(WireWriter output, Object value) {
    output.writeVarint(getNumber(value));
  }

  @Override
  Object readValue(CodedInputStream input) throws IOException {
    return getConstant(input.readEnum());
  }

  @Override
  boolean isDefault(Object value) {
    return getNumber(value) == 0;
  }

  @Override
  Object createDefault() {
    return getConstant(0);
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is only an index; it is not encoded.
  private int getNumber(Object value) {
    return numbers[((Enum<?>) value).ordinal()];
  }

  private Object getConstant(int number) {
    for (int index = 0; index < numbers.length; index++) {
      if (numbers[index] == number) {
        return constants[index];
      }
    }
    throw new UnknownValueException(UnknownValueException.Kind.ENUM_VALUE, type, number);
  }
}
