package org.treeplan.cli.epos;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.Set;

/** Typed access to an {@code epos.properties} file. Like I-EPOS, it ignores quotes in values. */
final class EposProperties {
  private static final Set<String> TRANSLATED_KEYS =
      Set.of(
          "dataset",
          "numSimulations",
          "numIterations",
          "numAgents",
          "numPlans",
          "numChildren",
          "planDim",
          "shuffle",
          "numberOfWeights",
          "weightsString",
          "alpha",
          "beta",
          "behaviours",
          "agentsBehavioursPath",
          "constraint",
          "constraintPlansPath",
          "strategy",
          "strategy.reorganizationSeed",
          "periodically.reorganizationPeriod",
          "convergence.memorizationOffset",
          "globalCost.reductionThreshold",
          "goalSignalPath",
          "globalCostFunction",
          "scaling",
          "localCostFunction");

  /** I-EPOS ships shuffle_file but does not read it. Only HARD_COSTS uses constraintCostsPath. */
  private static final String KEYS_WITHOUT_EFFECT =
      "logger\\..*|logLevel|shuffle_file|constraintCostsPath";

  private final Path file;
  private final Properties properties = new Properties();

  EposProperties(Path file) throws IOException {
    this.file = file;
    properties.load(new StringReader(CurveFile.readText(file)));
    List<String> unsupportedKeys =
        properties.stringPropertyNames().stream()
            .filter(key -> !TRANSLATED_KEYS.contains(key) && !key.matches(KEYS_WITHOUT_EFFECT))
            .sorted()
            .toList();
    if (!unsupportedKeys.isEmpty()) {
      throw new IllegalArgumentException(
          "%s: the keys %s are not supported; remove them to run without their effect"
              .formatted(file, unsupportedKeys));
    }
  }

  boolean hasKey(String key) {
    return properties.containsKey(key);
  }

  String getText(String key, String defaultValue) {
    return properties.getProperty(key, defaultValue).replaceAll("[\"']", "").strip();
  }

  /** Returns one of {@code choices}, of which the first is the default. */
  String getChoice(String key, String... choices) {
    String value = getText(key, choices[0]);
    if (!List.of(choices).contains(value)) {
      throw createError(key, "one of " + List.of(choices));
    }
    return value;
  }

  int getInteger(String key, int defaultValue, int min) {
    String value = getText(key, Integer.toString(defaultValue));
    if (!value.matches("-?\\d{1,9}") || Integer.parseInt(value) < min) {
      throw createError(key, "an integer of at least " + min + " with at most 9 digits");
    }
    return Integer.parseInt(value);
  }

  double[] getNumbers(String key, String defaultValue) {
    return CurveFile.parseRow(file + ": " + key, getText(key, defaultValue));
  }

  IllegalArgumentException createError(String key, String expected) {
    return new IllegalArgumentException(
        "%s: %s is \"%s\", expected %s".formatted(file, key, getText(key, ""), expected));
  }
}
