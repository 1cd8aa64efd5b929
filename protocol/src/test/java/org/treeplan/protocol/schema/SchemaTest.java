package org.treeplan.protocol.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.DynamicMessage;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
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
    "core.search.SearchState, SearchState",
    "protocol.ledger.LedgerFormat$Head, LedgerFormatHead"
  })
  void encodesTheBytesOfStandardProtobuf(String className, String messageName) throws Exception {
    assertRoundTrips(Class.forName("org.treeplan." + className), CURRENT.get(messageName));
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
