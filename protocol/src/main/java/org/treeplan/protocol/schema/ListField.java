package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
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
  void writeField(WireWriter output, Object component) {
    List<?> values = (List<?>) component;
    if (!isPacked) {
      for (Object value : values) {
        output.writeVarint(tag);
        encoding.writeValue(output, value);
      }
    } else if (!values.isEmpty()) {
      output.writeVarint(tag);
      int start = output.startDelimited();
      for (Object value : values) {
        encoding.writeValue(output, value);
      }
      output.finishDelimited(start);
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
}
