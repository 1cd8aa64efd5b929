package org.treeplan.protocol.schema;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The message and enum definitions of a descriptor set that protoc compiled. Thread-safe. */
public final class Schema {
  private final Map<String, DescriptorProto> messages = new HashMap<>();
  private final Map<String, EnumDescriptorProto> enums = new HashMap<>();

  /** Full names by the name without package and dots. */
  private final Map<String, String> fullNames = new HashMap<>();

  private Schema(FileDescriptorSet files) {
    for (FileDescriptorProto file : files.getFileList()) {
      addTypes("." + file.getPackage(), "", file.getMessageTypeList(), file.getEnumTypeList());
    }
  }

  /** Reads a descriptor set from the class path, relative to this package. */
  public static Schema readResource(String name) {
    try (InputStream input = Schema.class.getResourceAsStream(name)) {
      if (input == null) {
        throw new IllegalStateException("resource " + name + " is missing; build with Maven");
      }
      return new Schema(FileDescriptorSet.parseFrom(input.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the full name of a message. {@code A.B} matches both {@code A.B} and {@code AB}. */
  String getFullName(String name) {
    String fullName = fullNames.get(name.replace(".", ""));
    if (fullName == null) {
      throw new IllegalArgumentException("no .proto file defines message " + name);
    }
    return fullName;
  }

  DescriptorProto getMessage(String fullName) {
    return Objects.requireNonNull(messages.get(fullName), fullName);
  }

  boolean isReserved(String fullName, int fieldNumber) {
    return getMessage(fullName).getReservedRangeList().stream()
        .anyMatch(range -> fieldNumber >= range.getStart() && fieldNumber < range.getEnd());
  }

  EnumDescriptorProto getEnum(String fullName) {
    return Objects.requireNonNull(enums.get(fullName), fullName);
  }

  private void addTypes(
      String scope,
      String prefix,
      List<DescriptorProto> messageTypes,
      List<EnumDescriptorProto> enumTypes) {
    for (EnumDescriptorProto type : enumTypes) {
      enums.put(scope + "." + type.getName(), type);
    }
    for (DescriptorProto type : messageTypes) {
      String fullName = scope + "." + type.getName();
      String name = prefix + type.getName();
      messages.put(fullName, type);
      String duplicate = fullNames.put(name, fullName);
      if (duplicate != null) {
        throw new IllegalArgumentException(
            "messages " + duplicate + " and " + fullName + " both match the name " + name);
      }
      addTypes(fullName, name, type.getNestedTypeList(), type.getEnumTypeList());
    }
  }
}
