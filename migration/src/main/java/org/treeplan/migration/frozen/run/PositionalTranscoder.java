package org.treeplan.migration.frozen.run;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import org.treeplan.protocol.schema.MalformedDataException;

/**
 * Converts the positional encoding of release 0.1.0 to Protocol Buffers, by {@code
 * positional.proto}.
 *
 * <pre>
 * bool, integer, enum    zigzag varint
 * double                 zigzag varint of the IEEE 754 bits
 * string, bytes          zigzag varint count, bytes
 * repeated number        zigzag varint count, little-endian elements
 * repeated, optional     zigzag varint count, elements
 * message                fields in declaration order
 * oneof                  zigzag varint of 13 bits of the hash code of the type's name, message
 * </pre>
 */
public final class PositionalTranscoder {
  private static final FileDescriptor SCHEMA = readSchema();
  private static final int TYPE_TAG_COUNT = 1 << 13;

  private final CodedInputStream input;

  private PositionalTranscoder(CodedInputStream input) {
    this.input = input;
  }

  /**
   * Converts {@code bytes} from index {@code start}, which hold the message {@code messageName}, or
   * throws {@link MalformedDataException}.
   */
  public static byte[] transcodeMessage(String messageName, byte[] bytes, int start) {
    CodedInputStream input = CodedInputStream.newInstance(bytes, start, bytes.length - start);
    try {
      DynamicMessage message =
          new PositionalTranscoder(input).readMessage(SCHEMA.findMessageTypeByName(messageName));
      if (!input.isAtEnd()) {
        throw new MalformedDataException(
            input.getBytesUntilLimit() + " bytes follow " + messageName);
      }
      return message.toByteArray();
    } catch (IOException e) {
      throw new MalformedDataException("invalid " + messageName + ": " + e.getMessage(), e);
    }
  }

  private DynamicMessage readMessage(Descriptor type) throws IOException {
    DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
    if (!type.getRealOneofs().isEmpty()) {
      FieldDescriptor variant = readVariant(type);
      return message.setField(variant, readValue(variant)).build();
    }
    for (FieldDescriptor field : type.getFields()) {
      boolean hasCount = field.isRepeated() || field.toProto().getProto3Optional();
      for (int count = hasCount ? readCount() : 1; count > 0; count--) {
        if (field.isRepeated()) {
          message.addRepeatedField(field, readElement(field));
        } else {
          message.setField(field, readValue(field));
        }
      }
    }
    return message.build();
  }

  private FieldDescriptor readVariant(Descriptor type) throws IOException {
    long tag = input.readSInt64();
    return type.getFields().stream()
        .filter(
            field ->
                Math.floorMod(field.getMessageType().getName().hashCode(), TYPE_TAG_COUNT) == tag)
        .findFirst()
        .orElseThrow(
            () -> new MalformedDataException("unknown type tag " + tag + " in " + type.getName()));
  }

  private Object readElement(FieldDescriptor field) throws IOException {
    return switch (field.getType()) {
      case SFIXED32 -> input.readSFixed32();
      case SFIXED64 -> input.readSFixed64();
      case DOUBLE -> input.readDouble();
      default -> readValue(field);
    };
  }

  private Object readValue(FieldDescriptor field) throws IOException {
    return switch (field.getJavaType()) {
      case MESSAGE -> readMessage(field.getMessageType());
      case BYTE_STRING -> readBytes();
      case STRING -> readBytes().toStringUtf8();
      case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown(input.readSInt32());
      case BOOLEAN -> input.readSInt64() != 0;
      case INT -> (int) input.readSInt64();
      case DOUBLE -> Double.longBitsToDouble(input.readSInt64());
      default -> input.readSInt64();
    };
  }

  private ByteString readBytes() throws IOException {
    return ByteString.copyFrom(input.readRawBytes(readCount()));
  }

  /** Reads an element count that the remaining input can satisfy. */
  private int readCount() throws IOException {
    long count = input.readSInt64();
    int maxCount = input.getBytesUntilLimit();
    if (count < 0 || count > maxCount) {
      throw new MalformedDataException("element count is " + count + ", expected 0 to " + maxCount);
    }
    return (int) count;
  }

  private static FileDescriptor readSchema() {
    String name = "/org/treeplan/migration/positional.binpb";
    try (InputStream resource = PositionalTranscoder.class.getResourceAsStream(name)) {
      return FileDescriptor.buildFrom(
          FileDescriptorSet.parseFrom(Objects.requireNonNull(resource, name)).getFile(0),
          new FileDescriptor[0]);
    } catch (IOException | DescriptorValidationException e) {
      throw new IllegalStateException("resource " + name + " is invalid", e);
    }
  }
}
