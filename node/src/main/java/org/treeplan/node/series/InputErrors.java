package org.treeplan.node.series;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.treeplan.protocol.runtime.RefusedException;

/** Builds the refusals of invalid input. */
public final class InputErrors {
  private static final int MAX_QUOTED_LENGTH = 40;
  private static final int MAX_QUOTED_ITEMS = 5;

  private InputErrors() {}

  public static RefusedException createError(String message) {
    return new RefusedException(RefusedException.Reason.INVALID, message);
  }

  /** Prefixes the message of {@code error} with {@code location}, such as a file, plan or slot. */
  public static RefusedException addLocation(String location, RefusedException error) {
    return createError(location + ": " + error.getMessage());
  }

  /** Runs {@code parser} and adds {@code location} to its refusal. */
  public static <T> T parseAt(String location, Supplier<T> parser) {
    try {
      return parser.get();
    } catch (RefusedException e) {
      throw addLocation(location, e);
    }
  }

  /** Quotes the first few of {@code items}, and counts the others. */
  public static String quoteItems(List<String> items) {
    return items.stream()
            .limit(MAX_QUOTED_ITEMS)
            .map(InputErrors::quoteText)
            .collect(Collectors.joining(", "))
        + (items.size() > MAX_QUOTED_ITEMS
            ? " and " + (items.size() - MAX_QUOTED_ITEMS) + " more"
            : "");
  }

  public static String quoteText(String text) {
    return '"'
        + (text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text)
        + '"';
  }
}
