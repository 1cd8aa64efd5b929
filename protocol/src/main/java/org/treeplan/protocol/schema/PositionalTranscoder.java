package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Arrays;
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
    WireWriter output = new WireWriter();
    if (!fields.isEmpty() && FieldDeclarations.isInOneof(fields.get(0))) {
      copyValue(readVariant(fullName, fields), output);
    } else {
      for (FieldDescriptorProto field : fields) {
        copyField(field, output);
      }
    }
    return Arrays.copyOf(output.getArray(), output.getLength());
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

  private void copyField(FieldDescriptorProto field, WireWriter output) throws IOException {
    boolean isRepeated = field.getLabel() == FieldDescriptorProto.Label.LABEL_REPEATED;
    int elementBytes =
        switch (field.getType()) {
          case TYPE_SFIXED32, TYPE_FLOAT -> Integer.BYTES;
          case TYPE_SFIXED64, TYPE_DOUBLE -> Long.BYTES;
          default -> 0;
        };
    if (isRepeated && elementBytes > 0) {
      writeBytes(field, input.readRawBytes(readCount(elementBytes) * elementBytes), output);
      return;
    }
    for (int count = isRepeated || field.getProto3Optional() ? readCount(1) : 1;
        count > 0;
        count--) {
      copyValue(field, output);
    }
  }

  private void copyValue(FieldDescriptorProto field, WireWriter output) throws IOException {
    switch (field.getType()) {
      case TYPE_MESSAGE -> writeBytes(field, readMessage(field.getTypeName()), output);
      case TYPE_STRING, TYPE_BYTES -> writeBytes(field, input.readRawBytes(readCount(1)), output);
      case TYPE_ENUM -> {
        output.writeVarint(ValueEncoding.createTag(field.getNumber(), WireFormat.WIRETYPE_VARINT));
        output.writeVarint(input.readSInt32());
      }
      default -> {
        var encoding = new ScalarEncoding(field.getType(), Number.class);
        output.writeVarint(ValueEncoding.createTag(field.getNumber(), encoding.getWireType()));
        encoding.writeBits(output, input.readSInt64());
      }
    }
  }

  private static void writeBytes(FieldDescriptorProto field, byte[] bytes, WireWriter output) {
    output.writeVarint(
        ValueEncoding.createTag(field.getNumber(), WireFormat.WIRETYPE_LENGTH_DELIMITED));
    output.reserveDelimited(bytes.length).put(bytes);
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
