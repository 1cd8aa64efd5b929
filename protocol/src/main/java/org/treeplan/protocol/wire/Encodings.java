package org.treeplan.protocol.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Derives the encodings of records, sealed interfaces, enums, lists and optionals. */
final class Encodings {
  private static final int TAG_COUNT = 1 << 13;
  private static final ClassValue<Encoding> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Encoding computeValue(Class<?> type) {
          Encoding primitive = PrimitiveEncodings.findEncoding(type);
          if (primitive != null) {
            return primitive;
          }
          if (type.isEnum()) {
            return deriveEnum(type);
          }
          if (type.isRecord()) {
            return deriveRecord(type);
          }
          if (type.isSealed()) {
            return deriveSealed(type);
          }
          throw new IllegalArgumentException(type + " has no wire encoding");
        }
      };

  private Encodings() {}

  static Encoding getEncoding(Type type) {
    if (type instanceof Class<?> plain) {
      return BY_CLASS.get(plain);
    }
    if (type instanceof ParameterizedType generic) {
      Encoding element = getEncoding(generic.getActualTypeArguments()[0]);
      if (generic.getRawType().equals(List.class)) {
        return deriveList(element);
      }
      if (generic.getRawType().equals(Optional.class)) {
        return deriveOptional(element);
      }
    }
    throw new IllegalArgumentException(type + " has no wire encoding");
  }

  private static Encoding deriveEnum(Class<?> type) {
    List<?> constants = List.of(type.getEnumConstants());
    return new Encoding(
        (output, value) -> output.writeEnum((Enum<?>) value),
        input -> constants.get(input.readIndex(constants.size())));
  }

  private static Encoding deriveList(Encoding element) {
    return new Encoding(
        (output, value) -> {
          List<?> list = (List<?>) value;
          output.writeVarint(list.size());
          for (Object item : list) {
            element.write(output, item);
          }
        },
        input -> {
          Object[] items = new Object[input.readCount(1)];
          for (int i = 0; i < items.length; i++) {
            items[i] = element.read(input);
          }
          return List.of(items);
        });
  }

  private static Encoding deriveOptional(Encoding element) {
    return new Encoding(
        (output, value) -> {
          Optional<?> optional = (Optional<?>) value;
          output.writeVarint(optional.isPresent() ? 1 : 0);
          if (optional.isPresent()) {
            element.write(output, optional.get());
          }
        },
        input -> input.readIndex(2) == 0 ? Optional.empty() : Optional.of(element.read(input)));
  }

  private static Encoding deriveSealed(Class<?> type) {
    record Variant(int tag, Encoding encoding) {}
    Map<Class<?>, Variant> byClass = new HashMap<>();
    Encoding[] byTag = new Encoding[TAG_COUNT];
    for (Class<?> subtype : streamRecordTypes(type).toList()) {
      Variant variant =
          new Variant(
              Math.floorMod(subtype.getSimpleName().hashCode(), TAG_COUNT), getEncoding(subtype));
      byClass.put(subtype, variant);
      if (byTag[variant.tag()] != null) {
        throw new IllegalArgumentException(
            "the tag of " + subtype + " collides in " + type + "; rename it");
      }
      byTag[variant.tag()] = variant.encoding();
    }
    return new Encoding(
        (output, value) -> {
          Variant variant = Objects.requireNonNull(byClass.get(value.getClass()));
          output.writeVarint(variant.tag());
          variant.encoding().write(output, value);
        },
        input -> {
          int tag = input.readIndex(TAG_COUNT);
          Encoding variant = byTag[tag];
          if (variant == null) {
            throw new MalformedDataException("unknown " + type.getSimpleName() + " tag " + tag);
          }
          return variant.read(input);
        });
  }

  private static Stream<Class<?>> streamRecordTypes(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Encodings::streamRecordTypes)
        : Stream.of(type);
  }

  static Encoding deriveRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Field[] fields = new Field[components.length];
    Encoding[] encodings = new Encoding[components.length];
    try {
      for (int i = 0; i < components.length; i++) {
        fields[i] = type.getDeclaredField(components[i].getName());
        fields[i].setAccessible(true);
        encodings[i] = getEncoding(components[i].getGenericType());
      }
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Arrays.stream(fields).map(Field::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return new Encoding(
          (output, value) -> writeRecord(output, value, fields, encodings),
          input -> readRecord(input, constructor, encodings));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type + " is inaccessible", e);
    }
  }

  private static void writeRecord(
      WireWriter output, Object value, Field[] fields, Encoding[] encodings) {
    try {
      for (int i = 0; i < fields.length; i++) {
        encodings[i].write(output, fields[i].get(value));
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Object readRecord(
      WireReader input, Constructor<?> constructor, Encoding[] encodings) {
    Object[] arguments = new Object[encodings.length];
    for (int i = 0; i < arguments.length; i++) {
      arguments[i] = encodings[i].read(input);
    }
    try {
      return constructor.newInstance(arguments);
    } catch (InvocationTargetException e) {
      throw new MalformedDataException("invalid " + constructor.getName() + ": " + e.getCause(), e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
