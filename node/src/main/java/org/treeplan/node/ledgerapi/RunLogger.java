package org.treeplan.node.ledgerapi;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunStatus;

/** Logs each state change of a run, and warns once about each condition that needs an operator. */
final class RunLogger {
  private static final Logger LOG = LoggerFactory.getLogger(RunLogger.class);
  private static final double MIN_JOINED_SHARE = 0.9;
  private static final Duration FIRST_ITERATION_TIMEOUT = Duration.ofMinutes(1);

  private final Map<String, RunPhase> unfinishedPhases = new HashMap<>();
  private final Set<String> stalledRuns = new HashSet<>();

  private long lastFinalizedAtMillis;

  /** Runs that were final before {@code now} are not logged. */
  RunLogger(Instant now) {
    lastFinalizedAtMillis = now.toEpochMilli();
  }

  void logChanges(LedgerState state, Instant now) {
    long loggedUntilMillis = lastFinalizedAtMillis;
    for (RunStatus run : state.listRuns()) {
      if (run.phase().isActive()) {
        if (unfinishedPhases.put(run.id(), run.phase()) != run.phase()) {
          logState(RunViews.createRunView(run, state, NodeAccess.READER));
        }
        warnIfStalled(run, now);

      } else if (unfinishedPhases.remove(run.id()) != null
          || run.finalizedAtMillis() > loggedUntilMillis) {
        lastFinalizedAtMillis = Math.max(lastFinalizedAtMillis, run.finalizedAtMillis());
        stalledRuns.remove(run.id());

        logState(RunViews.createRunView(run, state, NodeAccess.READER));
      }
    }
  }

  private static void logState(RunView run) {
    if (run.isAbandoned()) {
      LOG.info("Run {} is {}", run.id(), run.state());
      run.warnings()
          .forEach(
              warning ->
                  LOG.warn("Run {}: {} {}", run.id(), warning.message(), warning.nextStep()));
      return;
    }
    if (run.latestRound() == null) {
      LOG.info(
          "Run {} is open to {} homes; it starts by {} and its cutoff is {}; opened by {}",
          run.id(),
          run.agentCount(),
          run.startAt(),
          run.cutoff(),
          run.openedBy());
      return;
    }
    LOG.info(
        "Run {} is {}: round {}, peak {} W, {} of {} homes joined",
        run.id(),
        run.state(),
        run.latestRound(),
        run.peakWatts(),
        run.joinedCount(),
        run.agentCount());
    if (run.joinedCount() < MIN_JOINED_SHARE * run.agentCount()) {
      LOG.warn(
          "Run {} counts {} homes at their standard profile. Check that their hosts reach the ledger and hold plans for {}; {}",
          run.id(),
          run.agentCount() - run.joinedCount(),
          run.date(),
          run.isFinal()
              ? "then repeat the day with 'treeplan run'"
              : "they can join until the cutoff");
    }
  }

  /** A run does not search before its gate closes. */
  static boolean isStalled(RunStatus run, Instant now) {
    long searchStartMillis = Math.max(run.startedAtMillis(), run.gateClosureMillis());
    return run.latestRound().filter(round -> round.number() == 0).isPresent()
        && run.health().iterationCount() == 0
        && now.toEpochMilli() - searchStartMillis > FIRST_ITERATION_TIMEOUT.toMillis();
  }

  private void warnIfStalled(RunStatus run, Instant now) {
    if (isStalled(run, now) && stalledRuns.add(run.id())) {
      LOG.warn(
          "Run {} has completed no iteration since its gate closure was due. Unless it does, round 0 will become final at the cutoff. 'treeplan homes' lists the homes that are offline or faulty",
          run.id());
    }
  }
}
