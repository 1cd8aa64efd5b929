package org.treeplan.protocol.wire;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** Writes and reads the values of one type. */
record Encoding(BiConsumer<WireWriter, Object> writer, Function<WireReader, ?> reader) {
  void write(WireWriter output, Object value) {
    writer.accept(output, value);
  }

  Object read(WireReader input) {
    return reader.apply(input);
  }
}
