package org.treeplan.testkit.simulation.device;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A value anywhere inside a message, found by reflection so that new fields are included.
 *
 * @param path the names of the record components that lead to it, each after a dot
 * @param replacer returns a copy of the whole message with another value here. It throws {@link
 *     IllegalArgumentException} if a constructor refuses the value
 */
public record RecordField(String path, Object value, UnaryOperator<Object> replacer) {
  static List<RecordField> listFields(Object message) {
    List<RecordField> fields = new ArrayList<>();
    new RecordField("", message, UnaryOperator.identity()).collectFields(fields);
    return fields;
  }

  /**
   * Returns a copy of {@code message} with {@code value} in the outermost field at {@code path}.
   */
  public static Object replaceField(Object message, String path, Object value) {
    return listFields(message).stream()
        .filter(field -> field.path().equals(path))
        .findFirst()
        .orElseThrow()
        .replacer()
        .apply(value);
  }

  static Object createRecord(Class<?> type, Function<RecordComponent, Object> values) {
    RecordComponent[] components = type.getRecordComponents();
    try {
      return type.getConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(Arrays.stream(components).map(values).toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot construct " + type, e);
    }
  }

  private void collectFields(List<RecordField> fields) {
    fields.add(this);
    if (value instanceof Record) {
      for (RecordComponent component : value.getClass().getRecordComponents()) {
        createChild(
                "." + component.getName(),
                readComponent(value, component),
                other ->
                    createRecord(
                        value.getClass(),
                        each ->
                            each.getName().equals(component.getName())
                                ? other
                                : readComponent(value, each)))
            .collectFields(fields);
      }
    } else if (value instanceof Optional<?> optional) {
      optional.ifPresent(content -> createChild("", content, Optional::of).collectFields(fields));
    } else if (value instanceof List<?> items) {
      IntStream.range(0, items.size())
          .forEach(
              index ->
                  createChild("", items.get(index), other -> replaceItem(items, index, other))
                      .collectFields(fields));
    }
  }

  private RecordField createChild(String suffix, Object child, UnaryOperator<Object> rebuild) {
    return new RecordField(path + suffix, child, other -> replacer.apply(rebuild.apply(other)));
  }

  public static Object readComponent(Object value, RecordComponent component) {
    try {
      return Objects.requireNonNull(component.getAccessor().invoke(value));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read " + component, e);
    }
  }

  private static List<Object> replaceItem(List<?> items, int index, Object item) {
    List<Object> copy = new ArrayList<>(items);
    copy.set(index, item);
    return copy;
  }
}
