package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.WireFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Array;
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
    int wireType = new ScalarEncoding(type, Number.class).getWireType();
    elementTag = ValueEncoding.createTag(number, wireType);
    elementBytes = wireType == WireFormat.WIRETYPE_FIXED32 ? Integer.BYTES : Long.BYTES;
    emptyArray = createArray(0);
  }

  @Override
  void writeField(WireWriter output, Object component) {
    int byteCount = Math.multiplyExact(Array.getLength(component), elementBytes);
    // The poll of a home has several arrays of one element, for which buffer views cost too much.
    if (byteCount == elementBytes && (component instanceof long[] || component instanceof int[])) {
      output.writeVarint(tag);
      output.writeVarint(byteCount);
      output.writeFixed(
          component instanceof long[] longs ? longs[0] : ((int[]) component)[0], byteCount);
    } else if (byteCount > 0) {
      output.writeVarint(tag);
      ByteBuffer buffer = output.reserveDelimited(byteCount);
      switch (type) {
        case TYPE_SFIXED32 -> buffer.asIntBuffer().put((int[]) component);
        case TYPE_FLOAT -> buffer.asFloatBuffer().put((float[]) component);
        case TYPE_DOUBLE -> buffer.asDoubleBuffer().put((double[]) component);
        default -> buffer.asLongBuffer().put((long[]) component);
      }
    }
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
}
