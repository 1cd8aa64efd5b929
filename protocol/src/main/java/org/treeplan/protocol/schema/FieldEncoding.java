package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes and reads one record component as the tagged occurrences of one message field. */
abstract class FieldEncoding {
  final int number;
  final int tag;

  FieldEncoding(int number, int wireType) {
    this.number = number;
    tag = ValueEncoding.createTag(number, wireType);
  }

  abstract void writeField(WireWriter output, Object component);

  /** Reads one occurrence and returns the next state. {@code state} is null before the first. */
  abstract Object readField(CodedInputStream input, int actualTag, @Nullable Object state)
      throws IOException;

  /** Converts the last state of {@link #readField}, or null for an absent field. */
  abstract Object toComponent(@Nullable Object state);

  final void requireTag(int actualTag, int expectedTag) {
    if (actualTag != expectedTag) {
      throw new MalformedDataException(
          "field %d has wire type %d, expected %d"
              .formatted(
                  number,
                  WireFormat.getTagWireType(actualTag),
                  WireFormat.getTagWireType(expectedTag)));
    }
  }
}
