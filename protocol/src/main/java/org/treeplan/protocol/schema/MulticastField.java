package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.message.Multicast;

/** A {@link Multicast} component. Each thread copies the bytes of its last value if that recurs. */
final class MulticastField extends FieldEncoding {
  private static final class LastValue {
    @Nullable Object value;
    byte[] bytes = {};
  }

  private final FieldEncoding delegate;

  @SuppressWarnings("ThreadLocalUsage") // Codecs are constants.
  private final ThreadLocal<LastValue> lastValues = ThreadLocal.withInitial(LastValue::new);

  MulticastField(FieldEncoding delegate) {
    super(delegate.number, WireFormat.getTagWireType(delegate.tag));
    this.delegate = delegate;
  }

  @Override
  void writeField(WireWriter output, Object component) {
    LastValue last = lastValues.get();
    if (last.value == component) {
      output.writeBytes(last.bytes);
    } else {
      int start = output.getLength();
      delegate.writeField(output, component);
      last.value = component;
      last.bytes = Arrays.copyOfRange(output.getArray(), start, output.getLength());
    }
  }

  @Override
  Object readField(CodedInputStream input, int actualTag, @Nullable Object state)
      throws IOException {
    return delegate.readField(input, actualTag, state);
  }

  @Override
  Object toComponent(@Nullable Object state) {
    return delegate.toComponent(state);
  }
}
