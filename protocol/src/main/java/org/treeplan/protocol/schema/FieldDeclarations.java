package org.treeplan.protocol.schema;

import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.treeplan.protocol.message.MaskedReply;

/**
 * The labels and types of {@code .proto} fields, such as "repeated sint32", that Java types map to.
 */
final class FieldDeclarations {
  private FieldDeclarations() {}

  static boolean isMessage(Class<?> type) {
    return type.isRecord() || (type.isInterface() && type.isSealed());
  }

  /** Excludes the synthetic oneof that protoc creates for an optional field. */
  static boolean isInOneof(FieldDescriptorProto field) {
    return field.hasOneofIndex() && !field.getProto3Optional();
  }

  static String getDeclaration(FieldDescriptorProto field) {
    String type = field.getType().name().substring("TYPE_".length()).toLowerCase(Locale.ROOT);
    if (field.getLabel() == FieldDescriptorProto.Label.LABEL_REPEATED) {
      return "repeated " + type;
    }
    return field.getProto3Optional() ? "optional " + type : type;
  }

  /** Returns the declarations that can hold {@code type}, or throws if there are none. */
  static List<String> listDeclarations(Type type) {
    if (type instanceof ParameterizedType generic
        && (generic.getRawType().equals(List.class)
            || generic.getRawType().equals(Optional.class))) {
      String label = generic.getRawType().equals(List.class) ? "repeated " : "optional ";
      List<String> declarations = new ArrayList<>();
      for (String element : listDeclarations(generic.getActualTypeArguments()[0])) {
        if (element.contains(" ")) {
          throw new IllegalArgumentException(
              type + " has no wire encoding; wrap its element in a record");
        }
        declarations.add(label + element);
      }
      return List.copyOf(declarations);
    }
    if (type.equals(MaskedReply.class)) {
      return List.of("bytes");
    }
    if (type instanceof Class<?> plain && (plain.isEnum() || isMessage(plain))) {
      return List.of(plain.isEnum() ? "enum" : "message");
    }
    return switch (type.getTypeName()) {
      case "boolean" -> List.of("bool");
      case "int", "java.lang.Integer" -> List.of("sint32", "sfixed32");
      case "long", "java.lang.Long" -> List.of("sint64", "sfixed64");
      case "float" -> List.of("float");
      case "double", "java.lang.Double" -> List.of("double");
      case "java.lang.String" -> List.of("string");
      case "byte", "byte[]", "java.util.BitSet" -> List.of("bytes");
      case "int[]" -> List.of("repeated sfixed32");
      case "long[]" -> List.of("repeated sfixed64");
      case "float[]" -> List.of("repeated float");
      case "double[]" -> List.of("repeated double");
      default -> throw new IllegalArgumentException(type + " has no wire encoding");
    };
  }
}
