package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** Writes and reads the values of one type, without their field tags. */
abstract class ValueEncoding {
  int getWireType() {
    return WireFormat.WIRETYPE_LENGTH_DELIMITED;
  }

  abstract void writeValue(WireWriter output, Object value);

  abstract Object readValue(CodedInputStream input) throws IOException;

  /** Returns whether a field without presence omits {@code value}. */
  boolean isDefault(Object value) {
    return false;
  }

  /** Returns the value of an absent field. */
  abstract Object createDefault();

  static int createTag(int fieldNumber, int wireType) {
    return fieldNumber << 3 | wireType;
  }
}
