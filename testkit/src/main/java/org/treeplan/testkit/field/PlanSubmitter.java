package org.treeplan.testkit.field;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.cli.client.ApiException;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.testkit.fleet.DescribedDevices.GeneratedPlans;
import org.treeplan.testkit.fleet.FleetCluster;

/**
 * Submits every home's plans over HTTP, with its own token, at the times of the {@link
 * FieldConditions}.
 *
 * @param plans the last plans of each home, without a lookahead
 * @param generatedPlans by home, the whole plans of those whose hosts write them. They submit none
 */
record PlanSubmitter(
    FleetCluster cluster,
    List<String> agentIds,
    List<PlanSet> plans,
    Map<Integer, PlanSet> generatedPlans,
    LocalDate date) {
  private static final int MIN_THREAD_COUNT = 128;
  private static final int HOMES_PER_THREAD = 125;
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(1);
  private static final long RETRY_INTERVAL_MILLIS = 250;

  /** {@code index} counts the earlier submissions of the home. */
  private record Submission(double seconds, int agent, int index, boolean isDraft) {}

  /** Describes devices at {@code deviceShare} of the homes, whose plans replace their files'. */
  static PlanSubmitter create(
      FleetCluster cluster,
      List<String> agentIds,
      List<PlanSet> filePlans,
      double deviceShare,
      LocalDate date) {
    Map<String, Integer> indexesById =
        IntStream.range(0, agentIds.size())
            .filter(agent -> new SplittableRandom(agent).nextDouble() < deviceShare)
            .boxed()
            .collect(Collectors.toMap(agentIds::get, agent -> agent));
    Map<Integer, PlanSet> generatedPlans = new HashMap<>();
    List<PlanSet> plans = new ArrayList<>(filePlans);
    for (GeneratedPlans home : cluster.describeDevices(indexesById.keySet(), date)) {
      int agent = Objects.requireNonNull(indexesById.get(home.agentId()));
      int slotCount = filePlans.get(agent).getSlotCount();
      PlanSet whole = home.toPlanSet();
      generatedPlans.put(agent, whole);
      plans.set(agent, whole.withWatts(index -> Arrays.copyOf(whole.getWatts(index), slotCount)));
    }
    return new PlanSubmitter(cluster, agentIds, plans, generatedPlans, date);
  }

  /**
   * Returns when the last submission was confirmed. {@code toInstant} converts the times of {@code
   * conditions}.
   */
  Instant submitAll(FieldConditions conditions, DoubleFunction<Instant> toInstant) {
    List<Submission> submissions = new ArrayList<>();
    IntStream.range(0, plans.size())
        .filter(agent -> !generatedPlans.containsKey(agent))
        .forEach(
            agent -> {
              FieldConditions.Home home = conditions.homes().get(agent);
              int draftCount = home.draftSeconds().size();
              for (int index = 0; index < draftCount; index++) {
                submissions.add(new Submission(home.draftSeconds().get(index), agent, index, true));
              }
              submissions.add(new Submission(home.submitSeconds(), agent, draftCount, false));
            });
    submissions.sort(Comparator.comparingDouble(Submission::seconds));
    int[] nextIndexes = new int[plans.size()];
    return Collections.max(
        ConcurrentCalls.mapItems(
            submissions,
            Math.max(MIN_THREAD_COUNT, plans.size() / HOMES_PER_THREAD),
            submission -> {
              TimeUnit.MILLISECONDS.sleep(
                  Duration.between(Instant.now(), toInstant.apply(submission.seconds()))
                      .toMillis());
              // A draft must not overtake its revision.
              synchronized (plans.get(submission.agent())) {
                if (submission.index() >= nextIndexes[submission.agent()]) {
                  submitWhenRunning(submission, conditions.homes().get(submission.agent()));
                  nextIndexes[submission.agent()] = submission.index() + 1;
                }
              }
              return Instant.now();
            }));
  }

  /** A home that fails repeatedly may be stopped, and then submits after its restart. */
  private void submitWhenRunning(Submission submission, FieldConditions.Home home)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(RESTART_TIMEOUT);
    while (true) {
      try {
        submitPlans(submission);
        return;
      } catch (IOException | ApiException e) {
        if (home.failures().isEmpty() || Instant.now().isAfter(deadline)) {
          throw e;
        }
        Thread.sleep(RETRY_INTERVAL_MILLIS);
      }
    }
  }

  private void submitPlans(Submission submission) throws IOException, InterruptedException {
    int agent = submission.agent();
    PlanSet set =
        submission.isDraft()
            ? FieldConditions.createDraft(plans.get(agent), agent, submission.index())
            : plans.get(agent);
    cluster.submitPlans(agentIds.get(agent), date, set);
  }
}
