package org.treeplan.core.validation;

import org.jspecify.annotations.Nullable;

/** Checks that throw {@link IllegalArgumentException} with the name and value of an argument. */
public final class Arguments {
  private Arguments() {}

  public static void requireRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          name + " is " + value + ", expected " + min + " to " + max);
    }
  }

  public static void requireAtLeast(String name, long value, long min) {
    if (value < min) {
      throw new IllegalArgumentException(name + " is " + value + ", expected at least " + min);
    }
  }

  public static void requirePositive(String name, long value) {
    requireAtLeast(name, value, 1);
  }

  public static void requirePresent(String name, @Nullable Object value) {
    if (value == null || value.equals("")) {
      throw new IllegalArgumentException(name + " is missing");
    }
  }
}
