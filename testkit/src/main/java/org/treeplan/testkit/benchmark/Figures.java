package org.treeplan.testkit.benchmark;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The samples of each measured figure. A target that a run never reached is an infinite sample. */
final class Figures {
  private final Map<String, List<Double>> samplesByName = new LinkedHashMap<>();

  /** Records and prints the figures of one run. */
  void addRun(String scenario, Map<String, Double> values) {
    StringBuilder line = new StringBuilder(scenario + ":");
    values.forEach(
        (name, value) -> {
          samplesByName.computeIfAbsent(scenario + "." + name, key -> new ArrayList<>()).add(value);
          line.append(' ').append(name).append('=').append(formatValue(value));
        });
    System.out.println(line);
  }

  void printSummary() {
    String format = "%-34s %3s %7s %7s %7s%n";
    System.out.printf("%n" + format, "figure", "n", "median", "p95", "max");
    samplesByName.forEach(
        (name, samples) ->
            System.out.printf(
                format,
                name,
                samples.size(),
                formatPercentile(samples, 50),
                formatPercentile(samples, 95),
                formatPercentile(samples, 100)));
    samplesByName.forEach(
        (name, samples) -> {
          if (name.endsWith("." + RunMeasurement.GAP_FIGURE)) {
            System.out.printf(
                "%s <= 1 in %s of %s runs%n",
                name, samples.stream().filter(gap -> gap <= 1).count(), samples.size());
          }
        });
  }

  /** Uses the nearest-rank method, so the result is always a measured sample. */
  private static String formatPercentile(List<Double> samples, int percent) {
    return formatValue(
        samples.stream().sorted().toList().get((samples.size() * percent - 1) / 100));
  }

  private static String formatValue(double value) {
    return String.format(
        Locale.ROOT, value == Math.rint(value) || Math.abs(value) >= 100 ? "%.0f" : "%.3f", value);
  }
}
