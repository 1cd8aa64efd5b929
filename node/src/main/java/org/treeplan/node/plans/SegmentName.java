package org.treeplan.node.plans;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A segment is named {@code SEQUENCE-AGENT.segment}, or {@code SEQUENCE.segment} if agents share
 * it, so the name of a damaged file tells whose latest submission may be lost. One that has only
 * generated plans, which can be generated again, ends with {@code .derived.segment}.
 */
record SegmentName(long sequence, Optional<Integer> agent, boolean isDerived) {
  private static final Pattern PATTERN =
      Pattern.compile("(\\d{12})(?:-(\\d{1,9}))?(\\.derived)?\\.segment");

  static Optional<SegmentName> parseName(Path file) {
    return Optional.of(PATTERN.matcher(String.valueOf(file.getFileName())))
        .filter(Matcher::matches)
        .map(
            name ->
                new SegmentName(
                    Long.parseLong(name.group(1)),
                    Optional.ofNullable(name.group(2)).map(Integer::valueOf),
                    name.group(3) != null));
  }

  boolean mayHoldAgent(int number) {
    return agent.orElse(number) == number;
  }

  String formatName() {
    return String.format(
        Locale.ROOT,
        "%012d%s%s.segment",
        sequence,
        agent.map(number -> "-" + number).orElse(""),
        isDerived ? ".derived" : "");
  }
}
