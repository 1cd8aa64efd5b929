package org.treeplan.node.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** Text files on the class path. */
public final class Resources {
  private Resources() {}

  /** Returns the UTF-8 resource at the absolute class path {@code name}. */
  public static String readText(String name) {
    try (InputStream input =
        Objects.requireNonNull(
            Resources.class.getResourceAsStream(name), name + " is not on the class path")) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
