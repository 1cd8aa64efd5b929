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

  private static final Pattern PARTICIPLE = Pattern.compile("(?i)(im|ex)port(ed|iert|eerd)");

  /**
   * The phrases in which "export" is known to describe the file. Elsewhere it may be a direction.
   */
  private static final Pattern PROVENANCE_WORD =
      Pattern.compile(
          "(?i)(?<!(power|energy|max|maximum) )"
              + PARTICIPLE
              + "(?=:|\\W+(\\d|(from|for|by|on|at|with|via|data|to excel|to csv|von|vom|am|aus|op|uit|door)\\b))"
              + "|(data|daten|csv|excel|scada).?export|^export(?= (from|aus|uit) (excel|scada)$)|^export(?= of( \\w+)* limits$)|export.?dat(e|um)|^export(?=\\W+\\d+[-./]\\d+[-./])");

  /** Distinguishes a title above the header "kW" from a header such as "export limit". */
  boolean mayBeTitle() {
    int wordCount = countWords();
    boolean mayDescribeFile =
        PARTICIPLE.matcher(text).find() || PROVENANCE_WORD.matcher(text).find();
    return namesBound()
        ? wordCount > 2 && mayDescribeFile
        : wordCount > (mentionsDirection() ? 1 : 2) || mayDescribeFile;
  }

  /** Returns whether {@code title} may give a direction that this header leaves open. */
  boolean mayBeExportBelow(String title) {
    return !namesLowerBound() && FlowDirection.EXPORT.isMentionedIn(parseTitle(title).text);
  }

  /**
   * Returns whether {@code titleCell} may name the values in place of this header, and would be
   * refused for {@code side} as their header.
   */
  boolean mayBeOtherSideBelow(String titleCell, Resampling side) {
    LimitHeader title = parseTitle(titleCell);
    boolean statesSide =
        mentionsDirection() || LOWER.matcher(text).find() || UPPER.matcher(text).find();
    boolean mayNameValues =
        text.isEmpty()
            || title.namesBound()
            || (title.countWords() <= 2 && FlowDirection.EXPORT.isNamedBy(title.text));
    return !statesSide && mayNameValues && title.mentionsDirection() && !title.permitsSide(side);
  }

  private static LimitHeader parseTitle(String title) {
    return new LimitHeader(PROVENANCE_WORD.matcher(title).replaceAll(""));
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
