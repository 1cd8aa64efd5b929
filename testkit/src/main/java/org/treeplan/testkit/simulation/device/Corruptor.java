package org.treeplan.testkit.simulation.device;

import java.lang.reflect.Array;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Damages one random field of a message. It never modifies its argument. */
public final class Corruptor {
  private final RandomGenerator random;

  public Corruptor(RandomGenerator random) {
    this.random = random;
  }

  /** Flips one bit in a field whose path matches the regular expression {@code paths}. */
  public Object flipBit(Object message, String paths) {
    return editField(message, paths, Corruptor::hasBits, this::flipBitOfValue);
  }

  /** Shortens or extends an array whose path matches {@code paths}. */
  Object changeLength(Object message, String paths) {
    return editField(
        message,
        paths,
        value -> value.getClass().isArray(),
        array -> {
          int length = Array.getLength(array);
          return copyArray(
              array, length > 0 && random.nextBoolean() ? random.nextInt(length) : length + 1);
        });
  }

  private Object editField(
      Object message, String paths, Predicate<Object> isEditable, UnaryOperator<Object> edit) {
    List<RecordField> fields =
        RecordField.listFields(message).stream()
            .filter(field -> isEditable.test(field.value()) && field.path().matches(paths))
            .toList();
    if (fields.isEmpty()) {
      return message;
    }
    RecordField field = fields.get(random.nextInt(fields.size()));
    Object damaged = edit.apply(field.value());
    try {
      return field.replacer().apply(damaged);
    } catch (IllegalArgumentException refused) {
      // The decoder would refuse this message, which equals its loss.
      return message;
    }
  }

  private static boolean hasBits(Object value) {
    return value instanceof Number
        || value instanceof Boolean
        || value instanceof Enum
        || (value.getClass().isArray()
            && Array.getLength(value) > 0
            && hasBits(Array.get(value, 0)));
  }

  private Object flipBitOfValue(Object value) {
    int bit = random.nextInt(Long.SIZE);
    if (value instanceof Long number) {
      return number ^ (1L << bit);
    } else if (value instanceof Integer number) {
      return number ^ (1 << (bit % Integer.SIZE));
    } else if (value instanceof Byte number) {
      return (byte) (number ^ (1 << (bit % Byte.SIZE)));
    } else if (value instanceof Double number) {
      return Double.longBitsToDouble(Double.doubleToLongBits(number) ^ (1L << bit));
    } else if (value instanceof Float number) {
      return Float.intBitsToFloat(Float.floatToIntBits(number) ^ (1 << (bit % Integer.SIZE)));
    } else if (value instanceof Boolean flag) {
      return !flag;
    } else if (value instanceof Enum<?> constant) {
      Object[] constants = constant.getDeclaringClass().getEnumConstants();
      return constants[random.nextInt(constants.length)];
    }
    Object copy = copyArray(value, Array.getLength(value));
    int index = random.nextInt(Array.getLength(value));
    Array.set(copy, index, flipBitOfValue(Array.get(value, index)));
    return copy;
  }

  private static Object copyArray(Object array, int length) {
    Object copy = Array.newInstance(array.getClass().getComponentType(), length);
    System.arraycopy(array, 0, copy, 0, Math.min(length, Array.getLength(array)));
    return copy;
  }
}
