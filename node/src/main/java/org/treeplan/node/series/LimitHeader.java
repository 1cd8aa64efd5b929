package org.treeplan.node.series;

import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What the header of a limit says about its side and its sign. An export is a negative total, so a
 * maximum export is a lower limit, and a minimum export is an upper limit.
 */
record LimitHeader(String text) {
  private static final Pattern MINIMUM =
      Pattern.compile("(?i)(?<!\\p{L})(min(im\\p{L}*|dest\\p{L}*)?)(?!\\p{L})");
  private static final Pattern LOWER =
      Pattern.compile("(?i)lower|(unter|onder)(gren|limi|(e[mnrs]?|ste)?(?-i:(?!\\p{Ll})))");
  private static final Pattern UPPER = Pattern.compile("(?i)upper|(ober|boven)gren");
  private static final Pattern LOWER_LIMIT = Pattern.compile("(?i)min(imum)?|lower([ _]limit)?");
  private static final Pattern MAXIMUM = Pattern.compile("(?i)limi|max|cap|gren[sz]|upper");

  /** The words of a header that limits the signed total itself. */
  private static final Pattern TOTAL_WORD =
      Pattern.compile(
          "(?iu)(leistungs|vermogens)?(limi|gren[sz])\\p{L}*|power|total|load|demand|net|value"
              + "|grid|feeder|site|low(est)?|floor|bottom|inférieure?|min|in");

  /** Distinguishes a title above the header "kW" from a header such as "export limit". */
  boolean mayBeTitle() {
    return countWords() > (mentionsDirection() && !namesBound() ? 1 : 2);
  }

  /** Returns whether this header says which side of the total it limits, whatever the title. */
  boolean statesSide() {
    return mentionsDirection() || namesLowerBound() || UPPER.matcher(text).find();
  }

  private int countWords() {
    return text.split(" +", -1).length;
  }

  boolean namesLimit() {
    return namesBound() || mentionsDirection();
  }

  private boolean namesBound() {
    return namesLowerBound() || MAXIMUM.matcher(text).find();
  }

  /** Returns the side of a header without a direction, such as "min" or "max". */
  Optional<Resampling> findUndirectedSide() {
    return namesLimit() && !mentionsDirection()
        ? Optional.of(namesLowerBound() ? Resampling.MAXIMUM : Resampling.MINIMUM)
        : Optional.empty();
  }

  /**
   * Returns whether the header limits something of unknown direction, as "generation limit" does.
   */
  boolean namesUnknownFlow() {
    return findUndirectedSide().equals(Optional.of(Resampling.MINIMUM))
        && !Stream.of(text.split("\\P{L}+"))
            .allMatch(word -> word.isEmpty() || TOTAL_WORD.matcher(word).matches());
  }

  /** Returns whether the values are amounts of export, when they are read with {@code side}. */
  boolean isExport(Resampling side) {
    return FlowDirection.EXPORT.isMentionedIn(text)
        && (side == Resampling.MAXIMUM || !FlowDirection.IMPORT.isMentionedIn(text));
  }

  /** Returns false if the header names the limit of the other side. */
  boolean permitsSide(Resampling side) {
    boolean isImport = FlowDirection.IMPORT.isMentionedIn(text);
    if (isImport == FlowDirection.EXPORT.isMentionedIn(text)) {
      return side == Resampling.MAXIMUM
          || !LOWER_LIMIT.matcher(new Column(0, text).getName()).matches();
    }
    boolean isLower = side == Resampling.MAXIMUM;
    if (!isImport) {
      return isLower != namesMinimum();
    }
    if (namesLowerBound()) {
      return isLower;
    }
    return !isLower || !MAXIMUM.matcher(text).find();
  }

  private boolean namesMinimum() {
    // The 15 in "15 min" is the length of a step.
    return MINIMUM
        .matcher(text.replaceAll("\\d ?-?min", "").replaceAll("(?<=\\p{Ll})(?=\\p{Lu})", " "))
        .find();
  }

  private boolean namesLowerBound() {
    return namesMinimum() || LOWER.matcher(text).find();
  }

  private boolean mentionsDirection() {
    return Stream.of(FlowDirection.values()).anyMatch(flow -> flow.isMentionedIn(text));
  }
}
