package org.treeplan.node.series;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The words of a header. No list of the words for production or for a current is complete, so a
 * column is read without the user's statement only if all of its words are known to be harmless.
 */
record HeaderWords(List<String> words) {
  /** Words that say nothing about a direction or a quantity. Units are among them. */
  private static final String FILLER =
      "[kmg]?wh?|watts?|h|min(utes?)?|hour(ly)?|quarter|per|pro|in|of|for|from|the|p"
          + "|values?|wert|waarde|mean|avg|average|active|wirk|real|slot|step|interval|sensor"
          + "|power|energy|electric(ity|al)?|(wirk)?leistung|energie|strom|vermogen|elektriciteit"
          + "|net|netto|sum|total|totaal|gesamt|saldo|grid|netz|site|home|house(hold)?|load|last|demand"
          + "|node|feeder|transformer|trafo|substation";

  private static final String IMPORT =
      "import(ed)?|consum(ption|ed)|usage|used?|(strom|energie)?verbrauch|(netz)?bezug|verbruik|afname|levering";

  private static final Pattern LOAD_WORD =
      Pattern.compile(
          "(?iu)%s|%s|meter(ed)?|readings?|measured|actual|forecast|prognose|base|other|residual"
              .formatted(FILLER, IMPORT));

  private static final Pattern LIMIT_WORD =
      Pattern.compile(
          ("(?iu)%s|%s|\\d+|export|feed|feedin|production|generation|injecti(e|on)|teruglever(ing)?"
                  + "|(netz)?einspeis(ung|e)|cap(acity|aciteit)?|max\\p{L}*|min\\p{L}*|upper|low(er|est)?"
                  + "|floor|bottom|\\p{L}*(limi|gren[sz])\\p{L}*")
              .formatted(FILLER, IMPORT));

  private static final Pattern CURRENT_WORD = Pattern.compile("(?iu).*(stro+m|current|amp).*");
  private static final Pattern DIFFERENCE_WORD =
      Pattern.compile(
          "(?iu)\\p{L}*(redu[ckz]|senkung|verlaging|curtail)\\p{L}*|shed(ding)?|flex(ibility)?|headroom|delta|decrease|increase");
  private static final Pattern NET_WORD = Pattern.compile("(?i)net(to)?|saldo");
  private static final Pattern PHASE_WORD = Pattern.compile("(?i)l[123]|phase|fase");

  private static final Pattern STEP_OR_DATE =
      Pattern.compile(
          "(?i)\\d+[ -]?(min(utes?)?|h)(?!\\p{L})|\\d{4}-\\d\\d-\\d\\d|\\d+[./]\\d+[./]\\d{4}");

  private static final Pattern REGISTER_WORD =
      Pattern.compile(
          "(?iu)(ac)?[ck]um+ul\\p{L}*|register|counter|lifetime|(zähler|zaehler|meter|teller)stand");

  /**
   * Splits {@code header} at punctuation and within camel case, but not within "kWh". It drops a
   * step length and a date. Other numbers and the sign of "P-" stay, since they can name an export.
   */
  static HeaderWords parse(String header) {
    String text =
        STEP_OR_DATE
            .matcher(header)
            .replaceAll(" ")
            .replaceAll("(?<=\\p{L})-(?![\\p{L}\\d])", " minus");
    return new HeaderWords(
        Stream.of(text.split("[^\\p{L}\\d]+|(?<=\\p{Ll}{2})(?=\\p{Lu})", -1))
            .filter(word -> !word.isEmpty())
            .toList());
  }

  /** Returns these words without those of {@code name}, such as a node's id. */
  HeaderWords omitWordsOf(String name) {
    List<String> omitted = parse(name).words;
    return new HeaderWords(
        words.stream().filter(word -> omitted.stream().noneMatch(word::equalsIgnoreCase)).toList());
  }

  /** Returns a word with which the column may hold something else than a load. */
  Optional<String> findNonLoadWord() {
    return words.stream().filter(LOAD_WORD.asMatchPredicate().negate()).findFirst();
  }

  /** Returns a word with which a limit may be of something else than the power. */
  Optional<String> findNonPowerLimitWord() {
    return words.stream()
        .filter(LIMIT_WORD.asMatchPredicate().negate().or(CURRENT_WORD.asMatchPredicate()))
        .findFirst();
  }

  /** Returns whether the column says that it is import minus export. */
  boolean namesNetLoad() {
    return words.stream().anyMatch(NET_WORD.asMatchPredicate()) && findNonLoadWord().isEmpty();
  }

  boolean namesDifference() {
    return words.stream().anyMatch(DIFFERENCE_WORD.asMatchPredicate());
  }

  boolean namesPhase() {
    return words.stream().anyMatch(PHASE_WORD.asMatchPredicate());
  }

  boolean namesRegister() {
    return words.stream().anyMatch(REGISTER_WORD.asMatchPredicate());
  }
}
