package org.treeplan.protocol.schema;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;

/** Creates random values of any encodable type. */
final class RandomValues {
  private RandomValues() {}

  /** Returns a value that passes the validation of all its constructors. */
  static <T> T createValid(Class<T> type, Random random) {
    while (true) {
      try {
        return type.cast(create(type, random));
      } catch (InvocationTargetException refused) {
        // A constructor refused the random components; draw again.
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private static Object create(Type type, Random random) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      List<Object> items = new ArrayList<>();
      for (int count = random.nextInt(3); count > 0; count--) {
        items.add(create(generic.getActualTypeArguments()[0], random));
      }
      return generic.getRawType().equals(List.class) ? items : items.stream().findFirst();
    }
    Class<?> plain = (Class<?>) type;
    if (plain.isEnum()) {
      return plain.getEnumConstants()[random.nextInt(plain.getEnumConstants().length)];
    }
    if (plain.isSealed()) {
      return create(
          plain.getPermittedSubclasses()[random.nextInt(plain.getPermittedSubclasses().length)],
          random);
    }
    if (plain.isArray()) {
      Object array = Array.newInstance(plain.getComponentType(), random.nextInt(3));
      for (int i = 0; i < Array.getLength(array); i++) {
        Array.set(array, i, create(plain.getComponentType(), random));
      }
      return array;
    }
    if (plain.isRecord()) {
      RecordComponent[] components = plain.getRecordComponents();
      Object[] arguments = new Object[components.length];
      for (int i = 0; i < arguments.length; i++) {
        arguments[i] = create(components[i].getGenericType(), random);
      }
      Constructor<?> constructor =
          plain.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(arguments);
    }
    long bits = random.nextLong() >> random.nextInt(Long.SIZE);
    return switch (plain.getSimpleName()) {
      case "boolean" -> bits > 0;
      case "byte" -> (byte) bits;
      case "int", "Integer" -> (int) bits;
      case "long", "Long" -> bits;
      case "float" -> bits / 3f;
      case "double" -> bits / 3d;
      case "String" -> "héllo " + bits;
      case "BitSet" -> BitSet.valueOf(new long[] {Long.lowestOneBit(bits)});
      default -> throw new IllegalArgumentException("no generator for " + plain);
    };
  }
}
