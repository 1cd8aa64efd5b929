package org.treeplan.node.series;

import java.util.regex.Pattern;

/**
 * What the header of a limit says about its side and its sign. An export is a negative total, so a
 * maximum export is a lower limit, and a minimum export is an upper limit.
 */
record LimitHeader(String text) {
  private static final Pattern MINIMUM =
      Pattern.compile("(?i)(?<!\\p{L})(min(im\\p{L}*|dest\\p{L}*)?)(?!\\p{L})");
  private static final Pattern LOWER = Pattern.compile("(?i)lower|unter|onder");
  private static final Pattern MAXIMUM = Pattern.compile("(?i)limi|max|cap|gren[sz]");

  /** Returns whether the values are amounts of export, when they are read with {@code side}. */
  boolean isExport(Resampling side) {
    return FlowDirection.EXPORT.isMentionedIn(text)
        && (side == Resampling.MAXIMUM || !FlowDirection.IMPORT.isMentionedIn(text));
  }

  /** Returns false if the header names the limit of the other side. */
  boolean permitsSide(Resampling side) {
    boolean isImport = FlowDirection.IMPORT.isMentionedIn(text);
    if (isImport == FlowDirection.EXPORT.isMentionedIn(text)) {
      return true;
    }
    // The 15 in "15 min" is the length of a step.
    boolean isMinimum = MINIMUM.matcher(text.replaceAll("\\d ?-?min", "")).find();
    boolean isLower = side == Resampling.MAXIMUM;
    if (!isImport) {
      return isLower != isMinimum;
    }
    if (isMinimum || LOWER.matcher(text).find()) {
      return isLower;
    }
    return !isLower || !MAXIMUM.matcher(text).find();
  }
}
