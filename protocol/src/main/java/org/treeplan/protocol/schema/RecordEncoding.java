package org.treeplan.protocol.schema;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The encoding of a record as a message with one field per component. */
final class RecordEncoding extends MessageEncoding {
  /** The component at {@code index} of the canonical constructor. */
  record Component(int index, Field field, FieldEncoding encoding) {}

  private final Constructor<?> constructor;

  /** Whether a field number without a component is ignored. */
  private final IntPredicate isSkipped;

  /** In ascending order of field number. */
  private final Component[] components;

  RecordEncoding(Constructor<?> constructor, List<Component> components, IntPredicate isSkipped) {
    this.isSkipped = isSkipped;
    this.constructor = constructor;
    this.components = components.toArray(new Component[0]);
    Arrays.sort(this.components, Comparator.comparingInt(component -> component.encoding().number));
  }

  @Override
  void writeFields(WireWriter output, Object value) {
    try {
      for (Component component : components) {
        component.encoding().writeField(output, component.field().get(value));
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  Object readFields(CodedInputStream input) throws IOException {
    Object[] states = new Object[components.length];
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int number = WireFormat.getTagFieldNumber(tag);
      Component component = findComponent(number);
      if (component == null) {
        if (!isSkipped.test(number)) {
          throw new MalformedDataException(
              "unknown field "
                  + number
                  + " of "
                  + constructor.getName()
                  + "; a newer release may have written it");
        }
        skipField(input, tag);
      } else {
        states[component.index()] =
            component.encoding().readField(input, tag, states[component.index()]);
      }
    }
    return createRecord(states);
  }

  @Override
  Object createDefault() {
    return createRecord(new Object[components.length]);
  }

  private @Nullable Component findComponent(int number) {
    // Numbers start at 1, so without gaps the first candidate matches.
    for (int index = Math.min(number, components.length) - 1; index >= 0; index--) {
      if (components[index].encoding().number == number) {
        return components[index];
      }
    }
    return null;
  }

  private Object createRecord(Object[] states) {
    for (Component component : components) {
      states[component.index()] = component.encoding().toComponent(states[component.index()]);
    }
    try {
      return constructor.newInstance(states);
    } catch (InvocationTargetException e) {
      throw new MalformedDataException("invalid " + constructor.getName() + ": " + e.getCause(), e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
