package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/** A component of a primitive number or boolean type. */
final class PrimitiveField extends FieldEncoding {
  private final NumberEncoding encoding;

  PrimitiveField(int number, NumberEncoding encoding) {
    super(number, encoding.getWireType());
    this.encoding = encoding;
  }

  @Override
  void writeField(WireWriter output, Field field, Object record)
      throws IOException, IllegalAccessException {
    long bits = encoding.getBits(field, record);
    if (bits != 0) {
      CodedOutputStream stream = output.getStream(0);
      stream.writeUInt32NoTag(tag);
      encoding.writeBits(stream, bits);
    }
  }

  @Override
  Object readField(CodedInputStream input, int actualTag, @Nullable Object state)
      throws IOException {
    requireTag(actualTag, tag);
    return encoding.readValue(input);
  }

  @Override
  Object toComponent(@Nullable Object state) {
    return state == null ? encoding.createDefault() : state;
  }
}
