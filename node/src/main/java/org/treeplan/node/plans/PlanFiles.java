package org.treeplan.node.plans;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.InputText;
import org.treeplan.node.series.SplitDecimals;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Reads I-EPOS plan files: {@code agent_<id>.plans}, with one {@code local_cost:v0,v1,...} per
 * line. The first plan is the default. A line {@code beta=X} sets the agent's own beta. Invalid
 * input throws a {@link RefusedException} that names the file, the line and the cause.
 */
public final class PlanFiles {
  /** The largest magnitude of a value: five times a large industrial site of 20 MW. */
  public static final int MAX_WATTS = 100_000_000;

  public static final String BETA_PREFIX = "beta=";

  private static final String PREFIX = "agent_";
  private static final String SUFFIX = ".plans";

  /** Suffices because a file in another notation than these has another slot count. */
  private static final int NOTATION_SAMPLE_SIZE = 32;

  /** Up to 10^15. A double holds every integer of 15 digits. */
  private static final double[] POWERS_OF_TEN =
      DoubleStream.iterate(1, power -> 10 * power).limit(16).toArray();

  private PlanFiles() {}

  public static Path getFile(Path directory, String agentId) {
    return directory.resolve(PREFIX + agentId + SUFFIX);
  }

  /** Returns the plan files of {@code directory} by agent id; numeric ids are in numeric order. */
  public static Map<String, Path> listFiles(Path directory) {
    if (!Files.isDirectory(directory)) {
      throw InputErrors.createError(directory + " is not a directory");
    }
    var files =
        new TreeMap<String, Path>(
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
    try (var entries = Files.newDirectoryStream(directory, PREFIX + "?*" + SUFFIX)) {
      for (Path file : entries) {
        String name = file.getFileName().toString();
        files.put(name.substring(PREFIX.length(), name.length() - SUFFIX.length()), file);
      }
    } catch (IOException e) {
      throw InputErrors.createError(directory + " cannot be read: " + e);
    }
    if (files.isEmpty()) {
      throw InputErrors.createError(directory + " contains no agent_<id>.plans files");
    }
    return files;
  }

  /**
   * Refuses a {@code directory} with decimal commas, which would be read as twice as many slots.
   * Its {@code files} are checked first, but may be too few to decide.
   */
  public static void checkNotation(Path directory, Stream<Path> files) {
    if (hasSplitDecimals(files) && hasSplitDecimals(listFiles(directory).values().stream())) {
      throw InputErrors.createError(directory + ": " + SplitDecimals.MESSAGE);
    }
  }

  private static boolean hasSplitDecimals(Stream<Path> files) {
    var valueLists = new ArrayList<String>();
    for (Path file : files.limit(NOTATION_SAMPLE_SIZE).toList()) {
      for (String line : readText(file).lines().filter(text -> text.contains(":")).toList()) {
        if (line.contains(".")) {
          return false;
        }
        valueLists.add(line.substring(line.indexOf(':') + 1));
      }
    }
    return SplitDecimals.areLikely(valueLists);
  }

  /** Reads one file, multiplying each value by {@code wattsPerUnit} and rounding it once. */
  public static PlanSet readPlans(Path file, double wattsPerUnit) {
    return readPlans(file, wattsPerUnit, Integer.MAX_VALUE);
  }

  /** Like {@link #readPlans(Path, double)}, but stops after {@code maxPlanCount} plans. */
  public static PlanSet readPlans(Path file, double wattsPerUnit, int maxPlanCount) {
    var watts = new ArrayList<int[]>();
    var costs = LongStream.builder();
    Optional<Double> beta = Optional.empty();
    int[] buffer = new int[PlanSet.MAX_SLOT_COUNT];
    int lineNumber = 0;
    for (String line : splitLines(readText(file))) {
      lineNumber++;
      if (line.isBlank() || watts.size() == maxPlanCount) {
        continue;
      }
      try {
        if (line.startsWith(BETA_PREFIX)) {
          if (beta.isPresent()) {
            throw InputErrors.createError("duplicate beta line");
          }
          beta = Optional.of(PlanValues.parseBeta(line.substring(BETA_PREFIX.length())));
          continue;
        }
        PlanValues.checkPlanCount(watts.size() + 1);
        int colon = line.indexOf(':');
        if (colon < 0) {
          throw InputErrors.createError("missing ':', expected local_cost:v0,v1,...");
        }
        costs.add(PlanValues.parseLocalCost(line.substring(0, colon)));
        int[] plan =
            parseValues(
                line.substring(colon + 1).getBytes(StandardCharsets.UTF_8), wattsPerUnit, buffer);
        if (!watts.isEmpty() && plan.length != watts.get(0).length) {
          throw InputErrors.createError(
              "found "
                  + plan.length
                  + " values, expected "
                  + watts.get(0).length
                  + " as in the first plan");
        }
        watts.add(plan);
      } catch (RefusedException e) {
        throw InputErrors.addLocation(file + ", line " + lineNumber, e);
      }
    }
    if (watts.isEmpty()) {
      throw InputErrors.createError(
          file + ", line 1: found no plans, expected local_cost:v0,v1,...");
    }
    return new PlanSet(watts.toArray(int[][]::new), costs.build().toArray(), 0, beta);
  }

  private static String readText(Path file) {
    try {
      return InputText.readFile(file);
    } catch (IOException e) {
      throw InputErrors.createError(file + " cannot be read: " + e);
    }
  }

  /** Like {@link String#lines}, but with the vectorized search for one character if possible. */
  private static List<String> splitLines(String text) {
    return text.indexOf('\r') < 0 ? List.of(text.split("\n", -1)) : text.lines().toList();
  }

  /** Parses a plain decimal in the pass that finds its end (journal/0400-cold-solve.md). */
  private static int[] parseValues(byte[] text, double wattsPerUnit, int[] buffer) {
    int slot = 0;
    for (int start = 0; start <= text.length; slot++) {
      boolean isNegative = start < text.length && text[start] == '-';
      int firstDigit = isNegative ? start + 1 : start;
      int end = firstDigit;
      int point = -1;
      long digits = 0;
      boolean isPlain = true;
      for (; end < text.length && text[end] != ','; end++) {
        int digit = text[end] - '0';
        if (digit >= 0 && digit <= 9) {
          digits = 10 * digits + digit;
        } else {
          isPlain &= text[end] == '.' && point < 0;
          point = end;
        }
      }
      int digitCount = end - firstDigit - (point < 0 ? 0 : 1);
      try {
        // The quotient of two exact doubles is correctly rounded, like the general parser's result.
        double value =
            isPlain && digitCount > 0 && digitCount < POWERS_OF_TEN.length
                ? (double) (isNegative ? -digits : digits)
                    / POWERS_OF_TEN[point < 0 ? 0 : end - point - 1]
                : InputText.parseNumber(
                    new String(text, start, end - start, StandardCharsets.UTF_8));
        if (slot < buffer.length) {
          buffer[slot] = PlanValues.roundWatts(value * wattsPerUnit, MAX_WATTS);
        }
      } catch (RefusedException e) {
        throw InputErrors.addLocation("slot " + slot, e);
      }
      start = end + 1;
    }
    if (slot > buffer.length) {
      throw InputErrors.createError("found " + slot + " values, expected at most " + buffer.length);
    }
    return Arrays.copyOf(buffer, slot);
  }
}
