package org.treeplan.migration.frozen.format7;

/** X25519 key agreement and HKDF-SHA256 key derivation. */
public final class Keys {
  public static final int KEY_BYTES = 32;

  private Keys() {}
}
