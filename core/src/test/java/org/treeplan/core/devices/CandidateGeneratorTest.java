package org.treeplan.core.devices;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CandidateGeneratorTest {
  private static final int MIDNIGHT = 1440;
  private static final int MINUTE_COUNT = 2160;
  private static final int[] BASE_WATTS = new int[MINUTE_COUNT];

  @Test
  void everyCandidateOfARevisionCompletesItsTasksAndKeepsTheFrozenNight() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new SplittableRandom(seed);
      int[][] told =
          new CandidateGenerator(drawTasks(random, 0), BASE_WATTS, new int[3][MINUTE_COUNT], 0)
              .generateCandidates(seed)
              .get(1);
      int now = random.nextInt(1, 1300);
      List<Task> tasks = drawTasks(random, now);
      var generator = new CandidateGenerator(tasks, BASE_WATTS, told, now);

      int[][] kept = generator.createNearest(createCap(1140, 1260));
      List<int[][]> candidates = generator.generateRevision(seed, kept, MIDNIGHT);

      for (int[][] candidate : candidates) {
        assertThat(new CandidateGenerator(tasks, BASE_WATTS, candidate, now).areTasksCompleted())
            .as("seed %s", seed)
            .isTrue();
      }
      for (int[][] candidate : candidates.subList(1, candidates.size())) {
        assertThat(
                IntStream.range(0, MINUTE_COUNT)
                    .filter(minute -> minute < now + 30 || minute >= MIDNIGHT))
            .allMatch(
                minute ->
                    IntStream.range(0, 3)
                        .allMatch(device -> candidate[device][minute] == kept[device][minute]));
      }
    }
  }

  @Test
  void addedEnergySkipsACap() {
    int[] told = new int[MINUTE_COUNT];
    Arrays.fill(told, 1080, 1140, 4000);
    int[] expected = told.clone();
    Arrays.fill(expected, 1260, 1320, 4000);

    assertThat(reviseCar(told, 1000, 120 * 4000)).isEqualTo(expected);
  }

  @Test
  void aCarThatArrivesAfterItsRunTakesTheLowestPower() {
    int[] told = new int[MINUTE_COUNT];
    Arrays.fill(told, 1080, 1140, 7000);
    int[] expected = told.clone();
    Arrays.fill(expected, 1260, 1860, 2000);

    assertThat(reviseCar(told, 1200, 600 * 2000)).isEqualTo(expected);
  }

  @Test
  void energyThatMustGoUnderACapIsSpreadEvenly() {
    int[] expected = new int[MINUTE_COUNT];
    Arrays.fill(expected, 1140, 1260, 2000);
    Arrays.fill(expected, 1260, 1860, 7400);

    assertThat(reviseCar(new int[MINUTE_COUNT], 1140, 120 * 2000 + 600 * 7400)).isEqualTo(expected);
  }

  private static int[] reviseCar(int[] told, int now, long wattMinutes) {
    var task =
        new EnergyTask(
            0, Math.max(now, 1080), 1860, wattMinutes, 1400, 7400, EnergyTask.Mode.INTERRUPTIBLE);
    return new CandidateGenerator(List.of(task), BASE_WATTS, new int[][] {told}, now)
        .createNearest(createCap(1140, 1260))[0];
  }

  private static List<Task> drawTasks(SplittableRandom random, int now) {
    int start = Math.max(now, random.nextInt(900, 1300));
    return List.of(
        new EnergyTask(
            0,
            start,
            random.nextInt(1400, 2000),
            random.nextInt(60_000, 1_800_000),
            1400,
            7400,
            EnergyTask.Mode.INTERRUPTIBLE),
        new EnergyTask(
            1,
            start,
            random.nextInt(1500, 2000),
            2000L * random.nextInt(30, 180),
            2000,
            2000,
            EnergyTask.Mode.UNINTERRUPTIBLE),
        new PausableTask(
            2, now, MIDNIGHT, 1000, 1000 + 500 * random.nextInt(1, 4), random.nextInt(30, 120), 2));
  }

  private static BitSet createCap(int fromMinute, int toMinute) {
    var capped = new BitSet();
    capped.set(fromMinute, toMinute);
    return capped;
  }
}
