package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link List} component. Numbers and enums are written packed, and read in either form. */
final class ListField extends FieldEncoding {
  private record Elements(List<Object> values) {}

  private final ValueEncoding encoding;
  private final boolean isPacked;

  ListField(int number, ValueEncoding encoding) {
    super(number, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    this.encoding = encoding;
    isPacked = encoding.getWireType() != WireFormat.WIRETYPE_LENGTH_DELIMITED;
  }

  @Override
  int measureField(Field field, Object record, WireWriter writer) throws IllegalAccessException {
    List<?> values = (List<?>) field.get(record);
    if (!isPacked || values.isEmpty()) {
      return values.size() * tagBytes + measureElements(values, writer);
    }
    return tagBytes + ValueEncoding.measureDelimited(measureElements(values, writer));
  }

  @Override
  void writeField(CodedOutputStream output, Field field, Object record, WireWriter writer)
      throws IOException, IllegalAccessException {
    List<?> values = (List<?>) field.get(record);
    if (isPacked && !values.isEmpty()) {
      output.writeUInt32NoTag(tag);
      output.writeUInt32NoTag(measureElements(values, writer));
    }
    for (Object value : values) {
      if (!isPacked) {
        output.writeUInt32NoTag(tag);
      }
      encoding.writeValue(output, value, writer);
    }
  }

  @Override
  Object readField(CodedInputStream input, int actualTag, @Nullable Object state)
      throws IOException {
    Elements elements = state == null ? new Elements(new ArrayList<>()) : (Elements) state;
    if (isPacked && actualTag == tag) {
      int outerLimit = input.pushLimit(input.readRawVarint32());
      while (!input.isAtEnd()) {
        elements.values().add(encoding.readValue(input));
      }
      input.popLimit(outerLimit);
    } else {
      requireTag(actualTag, ValueEncoding.createTag(number, encoding.getWireType()));
      elements.values().add(encoding.readValue(input));
    }
    return elements;
  }

  @Override
  Object toComponent(@Nullable Object state) {
    return state == null ? List.of() : List.copyOf(((Elements) state).values());
  }

  private int measureElements(List<?> values, WireWriter writer) {
    int byteCount = 0;
    for (Object value : values) {
      byteCount = Math.addExact(byteCount, encoding.measureValue(value, writer));
    }
    return byteCount;
  }
}
