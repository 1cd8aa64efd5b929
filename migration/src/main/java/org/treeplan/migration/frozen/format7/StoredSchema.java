package org.treeplan.migration.frozen.format7;

import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.schema.Schema;

/** The messages of {@code format7.proto}. */
public final class StoredSchema {
  private static final Schema SCHEMA = Schema.readResource("/org/treeplan/migration/format7.binpb");

  private StoredSchema() {}

  public static <T> Codec<T> createCodec(Class<T> type) {
    return Codec.of(type, SCHEMA);
  }
}
