package org.treeplan.protocol.run;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;

/**
 * What the agents of a {@link Conversion converted} run need to read its tokens. Only the migration
 * module knows the content.
 *
 * @param header concerns all agents
 * @param rowEnds for each agent, the end of its part of {@code rows}
 */
public record RunArchive(byte[] header, int[] rowEnds, byte[] rows) {
  public static RunArchive create(byte[] header, List<byte[]> rows) {
    var content = new ByteArrayOutputStream();
    int[] rowEnds = new int[rows.size()];
    for (int index = 0; index < rowEnds.length; index++) {
      content.writeBytes(rows.get(index));
      rowEnds[index] = content.size();
    }
    return new RunArchive(header, rowEnds, content.toByteArray());
  }

  public byte[] getRow(int index) {
    return Arrays.copyOfRange(rows, index == 0 ? 0 : rowEnds[index - 1], rowEnds[index]);
  }

  public RunArchive selectRows(int[] indexes) {
    return create(header, Arrays.stream(indexes).mapToObj(this::getRow).toList());
  }
}
