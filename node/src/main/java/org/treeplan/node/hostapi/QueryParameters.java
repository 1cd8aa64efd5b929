package org.treeplan.node.hostapi;

import io.javalin.http.Context;
import java.util.List;
import java.util.Optional;
import org.treeplan.node.series.InputErrors;
import org.treeplan.protocol.runtime.RefusedException;

/** Refuses query parameters that a route would otherwise ignore or misread. */
final class QueryParameters {
  private QueryParameters() {}

  static void requireKnownNames(Context context, List<String> knownNames) {
    for (String name : context.queryParamMap().keySet()) {
      RefusedException.Reason.INVALID.require(
          knownNames.contains(name),
          "unknown parameter %s, expected %s",
          InputErrors.quoteText(name),
          knownNames.isEmpty() ? "none" : "one of " + knownNames);
    }
  }

  /** Returns the value of the parameter {@code name}, which must be one of {@code choices}. */
  static Optional<String> parseChoice(Context context, String name, List<String> choices) {
    List<String> values = context.queryParams(name);
    String text = String.join(",", values);
    RefusedException.Reason.INVALID.require(
        values.isEmpty() || choices.contains(text),
        "%s is %s, expected %s",
        name,
        InputErrors.quoteText(text),
        String.join(" or ", choices));
    return values.stream().findFirst();
  }

  /** Returns false if the parameter {@code name} is absent. */
  static boolean parseBoolean(Context context, String name) {
    List<String> values = context.queryParams(name);
    String text = values.isEmpty() ? "false" : String.join(",", values);
    RefusedException.Reason.INVALID.require(
        text.matches("(?i)true|false|1|0"),
        "%s is %s, expected true or false",
        name,
        InputErrors.quoteText(text));
    return text.matches("(?i)true|1");
  }
}
