package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.DynamicMessage;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.treeplan.protocol.schema.PositionalTranscoder;
import org.treeplan.protocol.schema.Schema;

/** Parses a ledger snapshot of any version into the text of the fields that format 3 had. */
final class SnapshotBlocks {
  /** Format 4 derives the standard total, and drops the old root's checkpoint and a setting. */
  private static final String REMOVED_FIELDS =
      "(?ms)^ *(standard_total|relays): \\S+\\n|^checkpoint \\{.*?^}\\n";

  private final List<String> blocks = new ArrayList<>();
  private final FileDescriptor schema;
  private final DataInputStream input;
  private final boolean isPositional;

  private SnapshotBlocks(byte[] snapshot) throws Exception {
    try (InputStream descriptors = Schema.class.getResourceAsStream("positional.binpb")) {
      schema =
          FileDescriptor.buildFrom(
              FileDescriptorSet.parseFrom(descriptors).getFile(0), new FileDescriptor[0]);
    }
    input = new DataInputStream(new ByteArrayInputStream(snapshot));
    isPositional = input.readByte() == 3;
  }

  static List<String> parseBlocks(byte[] snapshot) throws Exception {
    return new SnapshotBlocks(snapshot).readBlocks();
  }

  private List<String> readBlocks() throws IOException {
    readBlock("LedgerFormatHead");
    for (int runCount = input.readInt(); runCount > 0; runCount--) {
      readBlock("RunRecordSnapshot");
      for (int blockCount = input.readInt(); blockCount > 0; blockCount--) {
        readBlock("ReplyBackups");
      }
    }
    assertThat(input.available()).as("trailing bytes").isZero();
    return blocks;
  }

  private void readBlock(String messageName) throws IOException {
    byte[] bytes = input.readNBytes(input.readInt());
    DynamicMessage prototype =
        DynamicMessage.getDefaultInstance(schema.findMessageTypeByName(messageName));
    blocks.add(
        DiscardUnknownFieldsParser.wrap(prototype.getParserForType())
            .parseFrom(
                isPositional ? PositionalTranscoder.transcodeMessage(messageName, bytes, 0) : bytes)
            .toString()
            .replaceAll(REMOVED_FIELDS, ""));
  }
}
