package org.treeplan.protocol.schema;

import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumValueDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.Multicast;

/**
 * Matches Java types with the definitions of a {@link Schema} by name. A mismatch throws {@link
 * IllegalArgumentException} with the names on both sides.
 */
final class SchemaBinder {
  private final Schema schema;
  private final boolean isStrict;

  /** By class name and message name. Empty while the binding is in progress. */
  private final Map<String, Optional<MessageEncoding>> encodings = new HashMap<>();

  SchemaBinder(Schema schema, boolean isStrict) {
    this.isStrict = isStrict;
    this.schema = schema;
  }

  MessageEncoding bindRoot(Class<?> type) {
    if (!FieldDeclarations.isMessage(type)) {
      throw new IllegalArgumentException(type + " is neither a record nor a sealed interface");
    }
    String name = type.getName().substring(type.getPackageName().length() + 1).replace('$', '.');
    return bindMessage(type, schema.getFullName(name));
  }

  private MessageEncoding bindMessage(Class<?> type, String messageName) {
    String key = type.getName() + messageName;
    Optional<MessageEncoding> bound = encodings.putIfAbsent(key, Optional.empty());
    if (bound != null) {
      // Without recursive types, the schema bounds the decoder's stack depth.
      return bound.orElseThrow(() -> createMismatch(type, messageName, "the type is recursive"));
    }
    Map<String, FieldDescriptorProto> fields = new LinkedHashMap<>();
    for (FieldDescriptorProto field : schema.getMessage(messageName).getFieldList()) {
      boolean isInOneof = FieldDeclarations.isInOneof(field);
      if (isInOneof == type.isRecord()) {
        throw createMismatch(
            type,
            messageName,
            "field " + field.getName() + (isInOneof ? " must not" : " must") + " be in a oneof");
      }
      fields.put(field.getName(), field);
    }
    MessageEncoding encoding =
        type.isRecord()
            ? bindRecord(type, messageName, fields)
            : new OneofEncoding(type, bindVariants(type, messageName, fields));
    if (!fields.isEmpty()) {
      throw createMismatch(type, messageName, "the Java type lacks fields " + fields.keySet());
    }
    encodings.put(key, Optional.of(encoding));
    return encoding;
  }

  /** Removes the fields that it binds from {@code fields}. */
  private List<OneofEncoding.Variant> bindVariants(
      Class<?> type, String messageName, Map<String, FieldDescriptorProto> fields) {
    List<OneofEncoding.Variant> variants = new ArrayList<>();
    for (Class<?> subtype : type.getPermittedSubclasses()) {
      String name = toSnakeCase(subtype.getSimpleName());
      if (subtype.isSealed() && !fields.containsKey(name)) {
        variants.addAll(bindVariants(subtype, messageName, fields));
      } else {
        FieldDescriptorProto field = takeField(type, messageName, fields, name, subtype);
        MessageEncoding encoding = bindMessage(subtype, field.getTypeName());
        variants.add(
            new OneofEncoding.Variant(
                subtype,
                ValueEncoding.createTag(field.getNumber(), encoding.getWireType()),
                encoding));
      }
    }
    return variants;
  }

  /** Removes the fields that it binds from {@code fields}. */
  private MessageEncoding bindRecord(
      Class<?> type, String messageName, Map<String, FieldDescriptorProto> fields) {
    RecordComponent[] declared = type.getRecordComponents();
    Class<?>[] parameterTypes = new Class<?>[declared.length];
    List<RecordEncoding.Component> components = new ArrayList<>();
    try {
      for (int index = 0; index < declared.length; index++) {
        Field component = type.getDeclaredField(declared[index].getName());
        component.setAccessible(true);
        parameterTypes[index] = component.getType();
        FieldDescriptorProto field =
            takeField(
                type,
                messageName,
                fields,
                toSnakeCase(component.getName()),
                component.getGenericType());
        FieldEncoding encoding = bindField(component, field);
        components.add(
            new RecordEncoding.Component(
                index,
                component,
                component.isAnnotationPresent(Multicast.class)
                    ? new MulticastField(encoding)
                    : encoding));
      }
      Constructor<?> constructor = type.getDeclaredConstructor(parameterTypes);
      constructor.setAccessible(true);
      return new RecordEncoding(
          constructor, components, number -> !isStrict || schema.isReserved(messageName, number));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type + " is inaccessible", e);
    }
  }

  private FieldEncoding bindField(Field component, FieldDescriptorProto field) {
    Class<?> type = component.getType();
    int number = field.getNumber();
    if (component.getGenericType() instanceof ParameterizedType generic) {
      ValueEncoding element = bindValue((Class<?>) generic.getActualTypeArguments()[0], field);
      return type == List.class
          ? new ListField(number, element)
          : new SingularField(number, element, true);
    }
    if (field.getLabel() == FieldDescriptorProto.Label.LABEL_REPEATED) {
      return new ArrayField(number, field.getType());
    }
    return new SingularField(number, bindValue(type, field), false);
  }

  private ValueEncoding bindValue(Class<?> type, FieldDescriptorProto field) {
    return switch (field.getType()) {
      case TYPE_MESSAGE -> bindMessage(type, field.getTypeName());
      case TYPE_ENUM -> bindEnum(type, field.getTypeName());
      default ->
          type == MaskedReply.class
              ? new ReplyEncoding()
              : new ScalarEncoding(field.getType(), type);
    };
  }

  private ValueEncoding bindEnum(Class<?> type, String enumName) {
    EnumDescriptorProto definition = schema.getEnum(enumName);
    String prefix = toSnakeCase(definition.getName()).toUpperCase(Locale.ROOT) + "_";
    Map<String, Integer> values = new LinkedHashMap<>();
    for (EnumValueDescriptorProto value : definition.getValueList()) {
      String name = value.getName();
      values.put(
          name.startsWith(prefix) ? name.substring(prefix.length()) : name, value.getNumber());
    }
    Object[] constants = type.getEnumConstants();
    int[] numbers = new int[constants.length];
    for (int index = 0; index < numbers.length; index++) {
      String name = ((Enum<?>) constants[index]).name();
      Integer number = values.remove(name);
      if (number == null) {
        throw createMismatch(type, enumName, "the schema lacks value " + name);
      }
      numbers[index] = number;
    }
    if (!values.isEmpty()) {
      throw createMismatch(type, enumName, "the Java type lacks values " + values.keySet());
    }
    return new EnumEncoding(type, numbers);
  }

  /**
   * Removes the field {@code name} from {@code fields}, and checks that it can hold {@code
   * valueType}.
   */
  private static FieldDescriptorProto takeField(
      Class<?> owner,
      String messageName,
      Map<String, FieldDescriptorProto> fields,
      String name,
      Type valueType) {
    List<String> expected = FieldDeclarations.listDeclarations(valueType);
    FieldDescriptorProto field = fields.remove(name);
    if (field == null || !expected.contains(FieldDeclarations.getDeclaration(field))) {
      throw createMismatch(
          owner,
          messageName,
          "field %s is %s, expected %s for %s"
              .formatted(
                  name,
                  field == null ? "missing" : FieldDeclarations.getDeclaration(field),
                  String.join(" or ", expected),
                  valueType.getTypeName()));
    }
    return field;
  }

  private static IllegalArgumentException createMismatch(
      Class<?> type, String fullName, String cause) {
    return new IllegalArgumentException(
        type.getName()
            + " disagrees with "
            + fullName.substring(1)
            + " in the .proto files: "
            + cause);
  }

  private static String toSnakeCase(String name) {
    StringBuilder result = new StringBuilder();
    for (int index = 0; index < name.length(); index++) {
      if (index > 0 && Character.isUpperCase(name.charAt(index))) {
        result.append('_');
      }
      result.append(Character.toLowerCase(name.charAt(index)));
    }
    return result.toString();
  }
}
