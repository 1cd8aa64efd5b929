package org.treeplan.migration;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.treeplan.migration.frozen.format7.AgentTable;
import org.treeplan.migration.frozen.format7.ApiCredential;
import org.treeplan.migration.frozen.format7.Grid;
import org.treeplan.migration.frozen.format7.GridDefinition;
import org.treeplan.migration.frozen.format7.NodeInputs;
import org.treeplan.migration.frozen.format7.SlotLimits;

/**
 * Copies between a frozen record and its current counterpart, by the names of their components and
 * enum constants. A component that has no source is an error, so no field gets a silent default.
 */
final class RecordMapper {
  /** By type, the components that no earlier release has stored in any record of it. */
  private static final Map<Class<?>, Map<String, ?>> ADDED_COMPONENTS =
      Map.of(
          Grid.Node.class,
          Map.of("slots", SlotLimits.NONE),
          GridDefinition.class,
          Map.of("minNodeMovers", 0, "inputs", NodeInputs.NONE),
          ApiCredential.class,
          Map.of("nodeIds", List.of()),
          AgentTable.class,
          Map.of("minMoversFloor", AgentTable.UNKNOWN_FLOOR));

  private RecordMapper() {}

  static <T extends Record> T mapRecord(Record source, Class<T> type) {
    return mapRecord(source, type, Map.of());
  }

  /** {@code values} has, by name, the components that {@code source} lacks or that change. */
  static <T> T mapRecord(Record source, Class<T> type, Map<String, ?> values) {
    RecordComponent[] components = type.getRecordComponents();
    Object[] arguments = new Object[components.length];
    try {
      for (int index = 0; index < components.length; index++) {
        String name = components[index].getName();
        Object value = values.get(name);
        arguments[index] =
            mapValue(
                value == null ? readComponent(source, name) : value,
                components[index].getGenericType());
      }
      Constructor<T> constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "cannot map " + source.getClass().getName() + " to " + type.getName(), e);
    }
  }

  private static Object readComponent(Record source, String name)
      throws ReflectiveOperationException {
    Field field = source.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(source);
  }

  private static Object mapValue(Object value, Type type) {
    if (type instanceof ParameterizedType generic) {
      Type elementType = generic.getActualTypeArguments()[0];
      return value instanceof Optional<?> optional
          ? optional.map(element -> mapValue(element, elementType))
          : ((List<?>) value).stream().map(element -> mapValue(element, elementType)).toList();
    }
    Class<?> target = (Class<?>) type;
    if (value instanceof Enum<?> constant) {
      return Arrays.stream(target.getEnumConstants())
          .filter(candidate -> ((Enum<?>) candidate).name().equals(constant.name()))
          .findAny()
          .orElseThrow(() -> new IllegalStateException(target + " lacks " + constant.name()));
    }
    return value instanceof Record source && !target.isInstance(value)
        ? mapRecord(source, target, ADDED_COMPONENTS.getOrDefault(target, Map.of()))
        : value;
  }
}
