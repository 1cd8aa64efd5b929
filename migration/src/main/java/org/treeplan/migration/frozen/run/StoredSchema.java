package org.treeplan.migration.frozen.run;

import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.schema.Schema;

/** The messages of {@code stored.proto}. Decoding discards the fields that no conversion needs. */
public final class StoredSchema {
  private static final Schema SCHEMA = Schema.readResource("/org/treeplan/migration/stored.binpb");

  private StoredSchema() {}

  public static <T> Codec<T> createCodec(Class<T> type) {
    return Codec.of(type, SCHEMA);
  }
}
