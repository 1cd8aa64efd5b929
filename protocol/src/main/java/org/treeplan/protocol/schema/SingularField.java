package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A component with one value, or an {@link Optional} one. */
final class SingularField extends FieldEncoding {
  private final ValueEncoding encoding;
  private final boolean isOptional;

  SingularField(int number, ValueEncoding encoding, boolean isOptional) {
    super(number, encoding.getWireType());
    this.encoding = encoding;
    this.isOptional = isOptional;
  }

  @Override
  void writeField(WireWriter output, Object component) {
    Object value = isOptional ? ((Optional<?>) component).orElse(null) : component;
    if (value != null && (isOptional || !encoding.isDefault(value))) {
      output.writeVarint(tag);
      encoding.writeValue(output, value);
    }
  }

  @Override
  Object readField(CodedInputStream input, int actualTag, @Nullable Object state)
      throws IOException {
    requireTag(actualTag, tag);
    if (state != null) {
      throw new MalformedDataException("singular field " + number + " occurs more than once");
    }
    return encoding.readValue(input);
  }

  @Override
  Object toComponent(@Nullable Object state) {
    if (isOptional) {
      return Optional.ofNullable(state);
    }
    return state == null ? encoding.createDefault() : state;
  }
}
