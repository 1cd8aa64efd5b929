package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The encoding of a sealed interface as a message with one field per subtype. */
final class OneofEncoding extends MessageEncoding {
  record Variant(Class<?> type, int tag, MessageEncoding encoding) {}

  private final Class<?> type;
  private final Variant[] variants;

  OneofEncoding(Class<?> type, List<Variant> variants) {
    this.type = type;
    this.variants = variants.toArray(new Variant[0]);
  }

  @Override
  void writeFields(WireWriter output, Object value) {
    Variant variant = getVariant(value);
    output.writeVarint(variant.tag());
    variant.encoding().writeValue(output, value);
  }

  @Override
  Object readFields(CodedInputStream input) throws IOException {
    Object value = null;
    int unknownTag = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      Variant variant = findVariant(tag);
      if (variant == null) {
        skipField(input, tag);
        unknownTag = tag;
      } else if (value == null) {
        value = variant.encoding().readValue(input);
      } else {
        throw new MalformedDataException(type.getSimpleName() + " has more than one type");
      }
    }
    if (value == null && unknownTag != 0) {
      throw new UnknownValueException(
          UnknownValueException.Kind.MESSAGE_TYPE, type, WireFormat.getTagFieldNumber(unknownTag));
    }
    return value == null ? createDefault() : value;
  }

  @Override
  Object createDefault() {
    throw new MalformedDataException(type.getSimpleName() + " has no type");
  }

  private @Nullable Variant findVariant(int tag) {
    for (Variant variant : variants) {
      if (variant.tag() == tag) {
        return variant;
      }
    }
    return null;
  }

  private Variant getVariant(Object value) {
    for (Variant variant : variants) {
      if (variant.type().isInstance(value)) {
        return variant;
      }
    }
    throw new IllegalArgumentException(value.getClass() + " does not implement " + type);
  }
}
