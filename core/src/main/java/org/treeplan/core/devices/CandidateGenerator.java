package org.treeplan.core.devices;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/**
 * Writes a home's candidates for one delivery day, as a pure function. The first starts every
 * {@link Task} at once. Each other is the response of all devices to one random {@link PriceCurve},
 * so that they avoid the same hours. See journal/1621-device-candidates.md.
 *
 * @param tasks those of one device must not overlap
 * @param baseWatts the home's other load in each minute of the plans
 * @param schedules what each device has been told, for as many minutes
 * @param nowMinute every candidate has {@code schedules} before it
 */
public record CandidateGenerator(
    List<Task> tasks, int[] baseWatts, int[][] schedules, int nowMinute) {
  public static final int MAX_CANDIDATE_COUNT = 16;

  /** Devices with few choices repeat candidates. */
  private static final int MAX_ATTEMPT_COUNT = 3 * MAX_CANDIDATE_COUNT;

  /** Returns whether {@code schedules} needs no revision. */
  public boolean areTasksCompleted() {
    return tasks.stream().allMatch(this::isCompleted);
  }

  /**
   * Returns distinct candidates, each with one schedule per device.
   *
   * @param keepsSchedules whether every second candidate keeps the tasks that {@code schedules}
   *     completes, and runs the others near their planned time, so that a revision changes no more
   *     than it must
   */
  public List<int[][]> generateCandidates(long seed, boolean keepsSchedules) {
    var seeds = new SplittableRandom(seed);
    var candidates = new ArrayList<int[][]>();
    candidates.add(
        createCandidate(false, (task, schedule) -> task.writeEarliest(schedule, nowMinute)));
    for (int attempt = 0;
        attempt < MAX_ATTEMPT_COUNT && candidates.size() < MAX_CANDIDATE_COUNT;
        attempt++) {
      SplittableRandom random = seeds.split();
      PriceCurve prices = PriceCurve.drawPrices(baseWatts, random);
      boolean isNear = keepsSchedules && attempt % 2 == 0;
      int[][] candidate =
          createCandidate(
              isNear,
              (task, schedule) ->
                  task.writeCheapest(
                      schedule,
                      nowMinute,
                      isNear ? prices.discountMinutes(schedules[task.device()]) : prices,
                      random));
      if (candidates.stream().noneMatch(other -> Arrays.deepEquals(other, candidate))) {
        candidates.add(candidate);
      }
    }
    return candidates;
  }

  private int[][] createCandidate(boolean keepsCompleted, BiConsumer<Task, int[]> writeTask) {
    int[][] candidate = new int[schedules.length][baseWatts.length];
    for (int device = 0; device < schedules.length; device++) {
      System.arraycopy(
          schedules[device], 0, candidate[device], 0, Math.min(nowMinute, baseWatts.length));
    }
    for (Task task : tasks) {
      int[] schedule = candidate[task.device()];
      if (keepsCompleted && isCompleted(task)) {
        int start = task.startMinute();
        System.arraycopy(
            schedules[task.device()], start, schedule, start, task.endMinute() - start);
      } else {
        writeTask.accept(task, schedule);
      }
    }
    return candidate;
  }

  private boolean isCompleted(Task task) {
    return task.isCompletedBy(schedules[task.device()], nowMinute);
  }
}
