package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;

/** The encoding of a message: its fields, preceded by their length unless it is the root. */
abstract class MessageEncoding extends ValueEncoding {

  abstract void writeFields(WireWriter output, Object value);

  /** Reads up to the current limit of {@code input}. */
  abstract Object readFields(CodedInputStream input) throws IOException;

  @Override
  final void writeValue(WireWriter output, Object value) {
    int start = output.startDelimited();
    writeFields(output, value);
    output.finishDelimited(start);
  }

  @Override
  final Object readValue(CodedInputStream input) throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    Object value = readFields(input);
    input.popLimit(outerLimit);
    return value;
  }

  static void skipField(CodedInputStream input, int tag) throws IOException {
    if (!input.skipField(tag)) {
      throw new MalformedDataException("end-group tag " + tag + " has no start-group tag");
    }
  }
}
