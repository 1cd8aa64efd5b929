package org.treeplan.core.devices;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Writes a home's candidates for one delivery day, as a pure function. A candidate has one schedule
 * per device. The default starts every {@link Task} at once. A revision also has one that keeps the
 * instruction. Each other is the response of all devices to one random {@link PriceCurve}, so that
 * they avoid the same hours. See journal/1621-device-candidates.md.
 *
 * @param tasks those of one device must not overlap
 * @param baseWatts the home's other load in each minute of the plans
 * @param schedules what each device has been told, for as many minutes
 * @param nowMinute every candidate has {@code schedules} before it
 */
public record CandidateGenerator(
    List<Task> tasks, int[] baseWatts, int[][] schedules, int nowMinute) {
  public static final int MAX_CANDIDATE_COUNT = 16;

  /** A run that opens now freezes about this time, so a candidate that differs sooner is lost. */
  public static final int MIN_LEAD_MINUTES = 30;

  /** Devices with few choices repeat candidates. */
  private static final int MAX_ATTEMPT_COUNT = 3 * MAX_CANDIDATE_COUNT;

  /** The alternatives of a revision branch off at different times, so they expire one by one. */
  private static final int LEAD_STEP_MINUTES = 15;

  private static final int LEAD_STEP_COUNT = 4;

  /** Returns whether {@code schedules} needs no revision. */
  public boolean areTasksCompleted() {
    return tasks.stream().allMatch(task -> task.isCompletedBy(schedules[task.device()], nowMinute));
  }

  /** Returns distinct candidates for a day without an instruction to keep, the default first. */
  public List<int[][]> generateCandidates(long seed) {
    return generateCandidates(seed, MAX_CANDIDATE_COUNT);
  }

  /** Returns the first {@code maxCount} of {@link #generateCandidates(long)}. */
  public List<int[][]> generateCandidates(long seed, int maxCount) {
    int[][] earliest = createDefault();
    return addAlternatives(earliest, earliest, seed, maxCount, baseWatts.length, false);
  }

  /**
   * Returns the default, {@code followed} if that differs, and alternatives to {@code followed}.
   *
   * @param frozenMinute the alternatives equal {@code followed} from then on
   */
  public List<int[][]> generateRevision(long seed, int[][] followed, int frozenMinute) {
    return addAlternatives(
        createDefault(), followed, seed, MAX_CANDIDATE_COUNT, frozenMinute, nowMinute > 0);
  }

  public int[][] createDefault() {
    int[][] candidate = copyRecord();
    tasks.forEach(task -> task.writeEarliest(candidate[task.device()], nowMinute));
    return candidate;
  }

  /**
   * Returns the candidate that keeps {@code schedules} as far as it still serves. Less energy
   * shortens a run, more extends it, and what no longer fits goes to the nearest minutes that do.
   *
   * @param cappedMinutes take added energy last
   */
  public int[][] createNearest(BitSet cappedMinutes) {
    int[][] candidate = copyRecord();
    for (Task task : tasks) {
      int[] schedule = candidate[task.device()];
      int[] planned = schedules[task.device()].clone();
      if (task.isCompletedBy(planned, nowMinute)) {
        int start = task.startMinute();
        System.arraycopy(planned, start, schedule, start, task.endMinute() - start);
      } else {
        tasks.stream()
            .filter(other -> other.device() == task.device() && !other.equals(task))
            .forEach(other -> Arrays.fill(planned, other.startMinute(), other.endMinute(), 0));
        task.writeNearest(schedule, nowMinute, planned, cappedMinutes);
      }
    }
    return candidate;
  }

  private List<int[][]> addAlternatives(
      int[][] earliest,
      int[][] followed,
      long seed,
      int maxCount,
      int frozenMinute,
      boolean hasLead) {
    var candidates = new ArrayList<int[][]>();
    candidates.add(earliest);
    addDistinct(candidates, followed);
    var seeds = new SplittableRandom(seed);
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && candidates.size() < maxCount; attempt++) {
      int leadMinutes = MIN_LEAD_MINUTES + LEAD_STEP_MINUTES * (attempt % LEAD_STEP_COUNT);
      int branchMinute = nowMinute + (hasLead ? leadMinutes : 0);
      addDistinct(
          candidates, createAlternative(followed, branchMinute, frozenMinute, seeds.split()));
    }
    return candidates;
  }

  private int[][] createAlternative(
      int[][] followed, int branchMinute, int frozenMinute, SplittableRandom random) {
    PriceCurve prices = PriceCurve.drawPrices(baseWatts, random);
    int[][] candidate = Arrays.stream(followed).map(int[]::clone).toArray(int[][]::new);
    for (Task task : tasks) {
      int[] schedule = candidate[task.device()];
      task.findPartBefore(frozenMinute, followed[task.device()])
          .filter(part -> part.endMinute() > branchMinute)
          .ifPresent(
              part -> {
                Arrays.fill(
                    schedule, Math.max(branchMinute, part.startMinute()), part.endMinute(), 0);
                part.writeCheapest(schedule, branchMinute, prices, random);
              });
    }
    return candidate;
  }

  private int[][] copyRecord() {
    int[][] candidate = new int[schedules.length][baseWatts.length];
    for (int device = 0; device < schedules.length; device++) {
      System.arraycopy(
          schedules[device], 0, candidate[device], 0, Math.min(nowMinute, baseWatts.length));
    }
    return candidate;
  }

  private static void addDistinct(List<int[][]> candidates, int[][] candidate) {
    if (candidates.stream().noneMatch(other -> Arrays.deepEquals(other, candidate))) {
      candidates.add(candidate);
    }
  }
}
