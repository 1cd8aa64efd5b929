package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/** The encoding of a message: its fields, preceded by their length unless it is the root. */
abstract class MessageEncoding extends ValueEncoding {
  abstract int measureFields(Object value, WireWriter writer);

  abstract void writeFields(CodedOutputStream output, Object value, WireWriter writer)
      throws IOException;

  /** Reads up to the current limit of {@code input}. */
  abstract Object readFields(CodedInputStream input) throws IOException;

  @Override
  final int measureValue(Object value, WireWriter writer) {
    int index = writer.reserveNestedLength();
    int byteCount = measureFields(value, writer);
    writer.setNestedLength(index, byteCount);
    return measureDelimited(byteCount);
  }

  @Override
  final void writeValue(CodedOutputStream output, Object value, WireWriter writer)
      throws IOException {
    output.writeUInt32NoTag(writer.takeNestedLength());
    writeFields(output, value, writer);
  }

  @Override
  final Object readValue(CodedInputStream input) throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    Object value = readFields(input);
    input.popLimit(outerLimit);
    return value;
  }

  @Override
  final boolean isDefault(Object value) {
    return false;
  }

  static void skipField(CodedInputStream input, int tag) throws IOException {
    if (!input.skipField(tag)) {
      throw new MalformedDataException("end-group tag " + tag + " has no start-group tag");
    }
  }
}
