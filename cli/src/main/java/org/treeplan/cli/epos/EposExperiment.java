package org.treeplan.cli.epos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.treeplan.cli.solve.ProgressLog;
import org.treeplan.core.cost.Objective;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.plans.PlanFiles;

/** Translates an I-EPOS configuration and its data set into plan files and run options. */
public final class EposExperiment {
  private static final Map<String, String> PARAMETER_BY_STRATEGY =
      Map.of(
          "periodically",
          "periodically.reorganizationPeriod",
          "convergence",
          "convergence.memorizationOffset",
          "globalCostReduction",
          "globalCost.reductionThreshold");

  /** The largest {@code cost_unit_watts} of a run. */
  private static final double MAX_SCALE = 1e12;

  /** Keeps three significant digits of the largest value. */
  private static final int MIN_SCALED_MAGNITUDE = 100;

  private final EposProperties properties;
  private final Path rootDirectory;
  private final Path datasetDirectory;
  private final List<Path> planFiles;
  private final int planCount;
  private final int slotCount;
  private final double scale;

  /** Reads the experiment; {@code rootDirectory} is I-EPOS's working directory. */
  public EposExperiment(Path rootDirectory, Path configFile) throws IOException {
    this.rootDirectory = rootDirectory;
    properties = new EposProperties(configFile);
    datasetDirectory = rootDirectory.resolve("datasets").resolve(properties.getText("dataset", ""));
    planFiles =
        PlanFiles.listFiles(datasetDirectory).values().stream()
            .limit(properties.getInteger("numAgents", 100, 1))
            .toList();
    planCount = properties.getInteger("numPlans", 16, 1);
    slotCount = PlanFiles.readPlans(planFiles.get(0), 1, planCount).getSlotCount();
    if (properties.getInteger("planDim", slotCount, 1) != slotCount) {
      throw properties.createError("planDim", slotCount + " as in " + planFiles.get(0));
    }
    scale = computeScale();
  }

  /** A magnitude that rounds to 0 is measured again at the scale that it permits. */
  private double computeScale() {
    int magnitude = findMaxMagnitude(1);
    double factor = computeFactor(magnitude);
    if (magnitude > 0) {
      return factor;
    }
    factor = Math.min(MAX_SCALE, factor * computeFactor(findMaxMagnitude(factor)));
    if (findMaxMagnitude(factor) < MIN_SCALED_MAGNITUDE) {
      throw new IllegalArgumentException(
          "all values in %s are below %s in magnitude, so rounding would lose them; multiply them by a power of ten"
              .formatted(datasetDirectory, MIN_SCALED_MAGNITUDE / MAX_SCALE));
    }
    return factor;
  }

  private static double computeFactor(int magnitude) {
    return Math.pow(10, Math.floor(Math.log10(PlanFiles.MAX_WATTS / (magnitude + 1.0))));
  }

  private int findMaxMagnitude(double factor) {
    return planFiles.parallelStream()
        .map(file -> PlanFiles.readPlans(file, factor, planCount))
        .flatMapToInt(
            plans ->
                IntStream.range(0, plans.getPlanCount())
                    .flatMap(plan -> Arrays.stream(plans.getWatts(plan))))
        .map(Math::abs)
        .max()
        .orElseThrow();
  }

  /** Returns the largest power of ten by which the plans can be multiplied before rounding. */
  public double getScale() {
    return scale;
  }

  public int getSimulationCount() {
    return properties.getInteger("numSimulations", 1, 1);
  }

  /** Writes the configured agents' plans, local costs and betas to {@code directory}. */
  public void writePlanFiles(Path directory) throws IOException {
    String localCostFunction = properties.getChoice("localCostFunction", "DISC", "INDEX", "PREF");
    Map<Path, Double> betasByFile = readBetas();
    for (Path file : planFiles) {
      List<String> lines = new ArrayList<>();
      for (String line :
          CurveFile.readText(file)
              .lines()
              .filter(text -> !text.isBlank())
              .limit(planCount)
              .toList()) {
        int colon = Math.max(line.indexOf(':'), 0);
        double score = CurveFile.parseRow(file + ", score", line.substring(0, colon))[0];
        double localCost =
            switch (localCostFunction) {
              case "INDEX" -> lines.size();
              case "DISC" -> score;
              default -> 1 - score;
            };
        lines.add(localCost + line.substring(colon));
      }
      if (betasByFile.containsKey(file)) {
        lines.add(PlanFiles.BETA_PREFIX + betasByFile.get(file));
      }
      Files.write(directory.resolve(file.getFileName()), lines);
    }
  }

  /** Returns the settings of the simulation with index {@code simulation}. */
  public OpenRunBody createSettings(int simulation) throws IOException {
    OpenRunBody settings = new OpenRunBody();
    settings.classic = true;
    settings.reshuffle = readReshuffle();
    settings.fanout = properties.getInteger("numChildren", 2, 1);
    // I-EPOS counts iteration 0, which here is the join.
    settings.maxIterations = properties.getInteger("numIterations", 20, 2) - 1;
    settings.seed = ((long) properties.getInteger("shuffle", 0, 0) << Integer.SIZE) + simulation;
    if (settings.reshuffle) {
      settings.seed ^=
          (long) properties.getInteger("strategy.reorganizationSeed", 0, Integer.MIN_VALUE)
              << Short.SIZE;
    }
    settings.alpha = readWeights()[0];
    settings.beta = readWeights()[1];
    settings.costUnitWatts = scale;
    String cost = properties.getChoice("globalCostFunction", "VAR", "RSS", "RMSE", "XCORR");
    String scaling =
        cost.equals("RSS")
            ? properties.getChoice("scaling", "STD", "UNIT-LENGTH", "MIN-MAX")
            : "STD";
    if (cost.equals("VAR")) {
      settings.cost = "variance";
    } else {
      settings.cost =
          (scaling.equals("STD") ? cost : cost + "-" + scaling).toLowerCase(Locale.ROOT);
      Path targetFile = findTargetFile();
      ProgressLog.printStep("The target is " + targetFile);
      settings.targetWatts =
          CurveFile.convertToWatts(
              Arrays.stream(CurveFile.readValues(targetFile)).limit(slotCount).toArray(), scale);
    }
    if (properties.getChoice("constraint", "SOFT", "HARD_PLANS").equals("HARD_PLANS")) {
      applyLimits(settings);
    }
    return settings;
  }

  private boolean readReshuffle() {
    String parameter =
        PARAMETER_BY_STRATEGY.get(
            properties.getChoice(
                "strategy", "never", "periodically", "convergence", "globalCostReduction"));
    if (parameter != null && properties.hasKey(parameter)) {
      throw properties.createError(
          parameter, "no such key, because every strategy draws a new tree after each stall");
    }
    return parameter != null;
  }

  private double[] readWeights() {
    properties.getChoice("numberOfWeights", "2");
    double[] weights = properties.getNumbers("weightsString", "0,0");
    if (weights.length != 2) {
      throw properties.createError("weightsString", "alpha,beta");
    }
    List<String> keys = List.of("alpha", "beta");
    for (int index = 0; index < weights.length; index++) {
      double[] values = properties.getNumbers(keys.get(index), Double.toString(weights[index]));
      if (values.length != 1
          || (properties.hasKey("weightsString") && values[0] != weights[index])) {
        throw properties.createError(
            keys.get(index), "one number that agrees with weightsString, if that is set");
      }
      weights[index] = values[0];
    }
    return weights;
  }

  private Map<Path, Double> readBetas() throws IOException {
    Map<Path, Double> betasByFile = new HashMap<>();
    if (properties.getChoice("behaviours", "same", "different").equals("different")) {
      Path file = resolveFile("agentsBehavioursPath", "behaviours.csv");
      for (double[] row : CurveFile.readRows(file)) {
        if (row.length != 3 || row[1] != readWeights()[0] || row[2] < 0 || row[2] > 1) {
          throw new IllegalArgumentException(
              "%s has the row %s, expected an agent index, the alpha of weightsString and a beta from 0 to 1"
                  .formatted(file, Arrays.toString(row)));
        }
        betasByFile.put(PlanFiles.getFile(datasetDirectory, Long.toString((long) row[0])), row[2]);
      }
    }
    return betasByFile;
  }

  private Path findTargetFile() throws IOException {
    String path = properties.getText("goalSignalPath", "default");
    Path configured = rootDirectory.resolve(path);
    if (Files.isRegularFile(configured)) {
      return configured;
    }
    if (!path.equals("default") && !path.endsWith("/") && !Files.isDirectory(configured)) {
      throw properties.createError("goalSignalPath", "an existing file, or default");
    }
    try (Stream<Path> files = Files.list(datasetDirectory)) {
      return files
          .filter(file -> file.toString().endsWith(".target"))
          .min(Comparator.naturalOrder())
          .orElseThrow(
              () ->
                  properties.createError(
                      "goalSignalPath", "a file, or a .target file in " + datasetDirectory));
    }
  }

  /** Reads pairs of rows: limits, then per slot 0 (none), 1 (upper), 2 (lower) or 3 (both). */
  private void applyLimits(OpenRunBody settings) throws IOException {
    Path file = resolveFile("constraintPlansPath", "hard-constraints-plans.csv");
    List<double[]> rows = CurveFile.readRows(file);
    if (rows.size() % 2 != 0 || rows.stream().anyMatch(row -> row.length != slotCount)) {
      throw new IllegalArgumentException(
          file
              + ": expected pairs of rows with "
              + slotCount
              + " limits and "
              + slotCount
              + " comparison codes");
    }
    long[] upper = LongStream.generate(() -> Objective.MAX_CURVE_VALUE).limit(slotCount).toArray();
    long[] lower = Arrays.stream(upper).map(Math::negateExact).toArray();
    for (int row = 0; row < rows.size(); row += 2) {
      long[] limits = CurveFile.convertToWatts(rows.get(row), scale);
      for (int slot = 0; slot < slotCount; slot++) {
        double code = rows.get(row + 1)[slot];
        if (code != 0 && code != 1 && code != 2 && code != 3) {
          throw new IllegalArgumentException(
              "%s: the comparison code of slot %s is %s, expected 0, 1, 2 or 3"
                  .formatted(file, slot, code));
        }
        upper[slot] = code == 1 || code == 3 ? Math.min(upper[slot], limits[slot]) : upper[slot];
        lower[slot] = code >= 2 ? Math.max(lower[slot], limits[slot]) : lower[slot];
      }
    }
    settings.lowerLimitWatts = lower;
    settings.upperLimitWatts = upper;
  }

  private Path resolveFile(String key, String defaultName) {
    String value = properties.getText(key, "default");
    return value.equals("default")
        ? datasetDirectory.resolve(defaultName)
        : rootDirectory.resolve(value);
  }
}
