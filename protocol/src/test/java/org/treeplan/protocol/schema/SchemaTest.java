package org.treeplan.protocol.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.DynamicMessage;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the records against the {@code .proto} files, with protobuf-java as the reference. */
class SchemaTest {
  private static final Map<String, Descriptor> CURRENT = readMessages("protocol.binpb");

  @ParameterizedTest
  @CsvSource({
    "protocol.message.Message, Message",
    "protocol.message.SealedContent, SealedContent",
    "protocol.message.Command, Command",
    "protocol.root.RootCheckpoint, RootCheckpoint",
    "protocol.ledger.LedgerFormat$Head, LedgerFormatHead"
  })
  void encodesTheBytesOfStandardProtobuf(String className, String messageName) throws Exception {
    assertRoundTrips(Class.forName("org.treeplan." + className), CURRENT.get(messageName));
  }

  @Test
  void keepsOrReservesEveryReleasedFieldNumber() {
    Map<String, Descriptor> released = readMessages("positional.binpb");
    for (String name : List.of("Envelope", "Command", "LedgerFormatHead", "RunRecordSnapshot")) {
      assertCompatible(released.get(name), CURRENT.get(name));
    }
  }

  private static <T> void assertRoundTrips(Class<T> type, Descriptor descriptor)
      throws IOException {
    Codec<T> codec = Codec.of(type);
    var parser =
        DiscardUnknownFieldsParser.wrap(
            DynamicMessage.getDefaultInstance(descriptor).getParserForType());
    Random random = new Random(1);
    for (int trial = 0; trial < 1000; trial++) {
      T value = RandomValues.createValid(type, random);
      byte[] bytes = codec.encode(value);
      assertThat(parser.parseFrom(bytes).toByteArray()).as("%s", value).isEqualTo(bytes);
      assertThat(codec.decode(bytes)).usingRecursiveComparison().isEqualTo(value);
    }
  }

  private static void assertCompatible(Descriptor released, Descriptor current) {
    for (FieldDescriptor expected : released.getFields()) {
      FieldDescriptor actual = current.findFieldByNumber(expected.getNumber());
      String name = current.getFullName() + "." + expected.getName();
      if (actual == null) {
        assertThat(current.isReservedNumber(expected.getNumber()))
            .as("number %d of the removed field %s is reserved", expected.getNumber(), name)
            .isTrue();
        continue;
      }
      assertThat(actual.isRepeated()).as("%s is repeated", name).isEqualTo(expected.isRepeated());
      if (expected.getType() != FieldDescriptor.Type.MESSAGE) {
        assertThat(actual.getType()).as("type of %s", name).isEqualTo(expected.getType());
      } else if (actual.getType() != FieldDescriptor.Type.BYTES) {
        assertCompatible(expected.getMessageType(), actual.getMessageType());
      }
      if (expected.getType() == FieldDescriptor.Type.ENUM) {
        assertThat(actual.getEnumType().toProto().getValueList())
            .as("values of %s", name)
            .containsAll(expected.getEnumType().toProto().getValueList());
      }
    }
  }

  /** Returns the top-level messages of a descriptor set by name. */
  private static Map<String, Descriptor> readMessages(String resourceName) {
    Map<String, FileDescriptor> files = new HashMap<>();
    Map<String, Descriptor> messages = new HashMap<>();
    try (InputStream input = Schema.class.getResourceAsStream(resourceName)) {
      for (FileDescriptorProto proto : FileDescriptorSet.parseFrom(input).getFileList()) {
        FileDescriptor file =
            FileDescriptor.buildFrom(
                proto,
                proto.getDependencyList().stream().map(files::get).toArray(FileDescriptor[]::new));
        files.put(file.getName(), file);
        file.getMessageTypes().forEach(message -> messages.put(message.getName(), message));
      }
    } catch (IOException | DescriptorValidationException e) {
      throw new IllegalStateException(e);
    }
    return messages;
  }
}
