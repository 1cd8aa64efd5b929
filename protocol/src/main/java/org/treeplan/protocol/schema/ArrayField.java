package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.WireFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** An array of fixed-width numbers. It is written packed, and read in either form. */
final class ArrayField extends FieldEncoding {
  private final FieldDescriptorProto.Type type;
  private final int elementTag;
  private final int elementBytes;
  private final Object emptyArray;

  ArrayField(int number, FieldDescriptorProto.Type type) {
    super(number, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    this.type = type;
    int wireType = new NumberEncoding(type).getWireType();
    elementTag = ValueEncoding.createTag(number, wireType);
    elementBytes = wireType == WireFormat.WIRETYPE_FIXED32 ? Integer.BYTES : Long.BYTES;
    emptyArray = createArray(0);
  }

  @Override
  void writeField(WireWriter output, Field field, Object record)
      throws IOException, IllegalAccessException {
    writeArray(output, field.get(record));
  }

  void writeArray(WireWriter output, Object array) throws IOException {
    int byteCount = countBytes(array);
    if (byteCount == 0) {
      return;
    }
    byte[] bytes = output.getScratchArray(byteCount);
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    switch (type) {
      case TYPE_SFIXED32 -> buffer.asIntBuffer().put((int[]) array);
      case TYPE_FLOAT -> buffer.asFloatBuffer().put((float[]) array);
      case TYPE_DOUBLE -> buffer.asDoubleBuffer().put((double[]) array);
      default -> buffer.asLongBuffer().put((long[]) array);
    }
    output.getStream(byteCount).writeByteArray(number, bytes, 0, byteCount);
  }

  /** The state is the bytes of the only occurrence, or a stream that joins several. */
  @Override
  Object readField(CodedInputStream input, int actualTag, @Nullable Object state)
      throws IOException {
    if (actualTag != elementTag) {
      requireTag(actualTag, tag);
    }
    ByteBuffer bytes =
        actualTag == tag
            ? input.readByteBuffer()
            : ByteBuffer.wrap(input.readRawBytes(elementBytes));
    if (bytes.remaining() % elementBytes != 0) {
      throw new MalformedDataException(
          "field %d has %d bytes, expected a multiple of %d"
              .formatted(number, bytes.remaining(), elementBytes));
    }
    if (state == null) {
      return bytes;
    }
    ByteArrayOutputStream joined =
        state instanceof ByteArrayOutputStream stream ? stream : new ByteArrayOutputStream();
    if (state instanceof ByteBuffer first) {
      joined.write(first.array(), first.arrayOffset(), first.remaining());
    }
    joined.write(bytes.array(), bytes.arrayOffset(), bytes.remaining());
    return joined;
  }

  @Override
  Object toComponent(@Nullable Object state) {
    if (state == null) {
      return emptyArray;
    }
    ByteBuffer buffer =
        state instanceof ByteArrayOutputStream joined
            ? ByteBuffer.wrap(joined.toByteArray())
            : (ByteBuffer) state;
    buffer.order(ByteOrder.LITTLE_ENDIAN);
    Object array = createArray(buffer.remaining() / elementBytes);
    switch (type) {
      case TYPE_SFIXED32 -> buffer.asIntBuffer().get((int[]) array);
      case TYPE_FLOAT -> buffer.asFloatBuffer().get((float[]) array);
      case TYPE_DOUBLE -> buffer.asDoubleBuffer().get((double[]) array);
      default -> buffer.asLongBuffer().get((long[]) array);
    }
    return array;
  }

  private Object createArray(int length) {
    return switch (type) {
      case TYPE_SFIXED32 -> new int[length];
      case TYPE_FLOAT -> new float[length];
      case TYPE_DOUBLE -> new double[length];
      default -> new long[length];
    };
  }

  private int countBytes(Object array) {
    return Math.multiplyExact(Array.getLength(array), elementBytes);
  }
}
