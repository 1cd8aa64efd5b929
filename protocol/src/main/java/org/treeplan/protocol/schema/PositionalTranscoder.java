package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;

/**
 * Converts the positional encoding that release 0.1.0 stored to Protocol Buffers. It reads only the
 * frozen {@code positional.proto}, so no change to a record affects it.
 *
 * <pre>
 * bool, integer, enum    zigzag varint
 * float, double          zigzag varint of the IEEE 754 bits
 * string, bytes          zigzag varint count, bytes
 * repeated number        zigzag varint count, little-endian elements
 * repeated, optional     zigzag varint count, elements
 * message                fields in declaration order
 * oneof                  zigzag varint of 13 bits of the hash code of the type's name, message
 * </pre>
 */
public final class PositionalTranscoder {
  private static final Schema SCHEMA = Schema.readResource("positional.binpb");
  private static final int TYPE_TAG_COUNT = 1 << 13;

  private final CodedInputStream input;

  private PositionalTranscoder(CodedInputStream input) {
    this.input = input;
  }

  /**
   * Converts {@code bytes} from index {@code start}, which hold the frozen message {@code
   * messageName}, or throws {@link MalformedDataException}.
   */
  public static byte[] transcodeMessage(String messageName, byte[] bytes, int start) {
    CodedInputStream input = CodedInputStream.newInstance(bytes, start, bytes.length - start);
    try {
      byte[] result = new PositionalTranscoder(input).readMessage(SCHEMA.getFullName(messageName));
      if (!input.isAtEnd()) {
        throw new MalformedDataException(
            input.getBytesUntilLimit() + " bytes follow " + messageName);
      }
      return result;
    } catch (IOException e) {
      throw new MalformedDataException("invalid " + messageName + ": " + e.getMessage(), e);
    }
  }

  private byte[] readMessage(String fullName) throws IOException {
    List<FieldDescriptorProto> fields = SCHEMA.getMessage(fullName).getFieldList();
    var bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, 64);
    if (!fields.isEmpty() && FieldDeclarations.isInOneof(fields.get(0))) {
      copyValue(readVariant(fullName, fields), output);
    } else {
      for (FieldDescriptorProto field : fields) {
        copyField(field, output);
      }
    }
    output.flush();
    return bytes.toByteArray();
  }

  private FieldDescriptorProto readVariant(String fullName, List<FieldDescriptorProto> fields)
      throws IOException {
    long tag = input.readSInt64();
    for (FieldDescriptorProto field : fields) {
      if (Math.floorMod(SCHEMA.getMessage(field.getTypeName()).getName().hashCode(), TYPE_TAG_COUNT)
          == tag) {
        return field;
      }
    }
    throw new MalformedDataException("unknown type tag " + tag + " in " + fullName);
  }

  private void copyField(FieldDescriptorProto field, CodedOutputStream output) throws IOException {
    boolean isRepeated = field.getLabel() == FieldDescriptorProto.Label.LABEL_REPEATED;
    int elementBytes =
        switch (field.getType()) {
          case TYPE_SFIXED32, TYPE_FLOAT -> Integer.BYTES;
          case TYPE_SFIXED64, TYPE_DOUBLE -> Long.BYTES;
          default -> 0;
        };
    if (isRepeated && elementBytes > 0) {
      copyArray(field, elementBytes, output);
      return;
    }
    for (int count = isRepeated || field.getProto3Optional() ? readCount(1) : 1;
        count > 0;
        count--) {
      copyValue(field, output);
    }
  }

  private void copyValue(FieldDescriptorProto field, CodedOutputStream output) throws IOException {
    switch (field.getType()) {
      case TYPE_MESSAGE ->
          output.writeByteArray(field.getNumber(), readMessage(field.getTypeName()));
      case TYPE_STRING, TYPE_BYTES -> copyArray(field, 1, output);
      case TYPE_ENUM -> output.writeEnum(field.getNumber(), input.readSInt32());
      default -> {
        var encoding = new NumberEncoding(field.getType());
        output.writeTag(field.getNumber(), encoding.getWireType());
        encoding.writeBits(output, input.readSInt64());
      }
    }
  }

  private void copyArray(FieldDescriptorProto field, int elementBytes, CodedOutputStream output)
      throws IOException {
    output.writeByteArray(
        field.getNumber(), input.readRawBytes(readCount(elementBytes) * elementBytes));
  }

  /** Reads an element count that the remaining input can satisfy. */
  private int readCount(int elementBytes) throws IOException {
    long count = input.readSInt64();
    int maxCount = input.getBytesUntilLimit() / elementBytes;
    if (count < 0 || count > maxCount) {
      throw new MalformedDataException("element count is " + count + ", expected 0 to " + maxCount);
    }
    return (int) count;
  }
}
