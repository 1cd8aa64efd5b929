package org.treeplan.protocol.host;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * Asks the ledger about the runs that a host follows and that a run list omits. The list proves
 * nothing about them: they may be replaced, over or lost in a restore, or the list may be stale.
 * Runs on the host's scheduler.
 */
final class RunVerifier {
  private record ListState(Set<Long> keys, int runCount) {}

  private final Scheduler scheduler;
  private final RoundStore store;
  private final LedgerClient ledger;
  private final RoundSynchronizer synchronizer;
  private final LongConsumer stopRun;

  /** Null after a failure, so that the next list repeats the verification. */
  private volatile @Nullable ListState verifiedState;

  RunVerifier(
      HostEnvironment environment,
      LedgerClient ledger,
      RoundSynchronizer synchronizer,
      LongConsumer stopRun) {
    scheduler = environment.scheduler();
    store = environment.rounds();
    this.ledger = ledger;
    this.synchronizer = synchronizer;
    this.stopRun = stopRun;
  }

  void receiveRunList(Message.RunList list, Collection<HostedRun> hostedRuns) {
    var state =
        new ListState(
            list.runs().stream().map(Message.RunSummary::run).collect(Collectors.toSet()),
            list.runCount());
    if (state.equals(verifiedState)) {
      return;
    }
    verifiedState = state;
    List<RunSpec> unlisted =
        hostedRuns.stream()
            .map(HostedRun::getSpec)
            .filter(spec -> !state.keys().contains(spec.key()))
            .toList();
    repeatOnFailure(
        store.runAfterUpdates(
            () -> {
              var dates = new TreeSet<>(store.listDates());
              unlisted.forEach(spec -> dates.add(spec.request().date()));
              for (String date : dates.descendingSet()) {
                KnownRounds known = store.getRounds(date);
                List<Long> hostedKeys =
                    unlisted.stream()
                        .filter(spec -> spec.request().date().equals(date))
                        .map(RunSpec::key)
                        .toList();
                if (!hostedKeys.isEmpty()
                    || followsUnlistedRun(known, state.keys(), list.ledgerTimeMillis())) {
                  scheduler.execute(() -> repeatOnFailure(verifyDate(date, known, hostedKeys)));
                }
              }
            }));
  }

  /** A result is listed until its last slot has ended. */
  private static boolean followsUnlistedRun(
      KnownRounds known, Set<Long> listedKeys, long nowMillis) {
    for (KnownRound round : known.rounds()) {
      boolean isUnlisted = !listedKeys.contains(round.run());
      if (round.isFinal()) {
        RunRequest request = round.request();
        return isUnlisted
            && nowMillis
                < request.dayStartMillis() + 1000L * request.slotSeconds() * request.getSlotCount();
      }
      if (isUnlisted) {
        return true;
      }
    }
    return false;
  }

  /** Judges only the runs that were known before the query, which is linearizable. */
  private CompletableFuture<?> verifyDate(String date, KnownRounds known, List<Long> hostedKeys) {
    return ledger
        .fetch(new Query.GetRuns(date), Reply.Runs.class)
        .thenCompose(
            reply -> {
              Set<Long> lostKeys = new TreeSet<>(hostedKeys);
              known.rounds().forEach(round -> lostKeys.add(round.run()));
              Arrays.stream(reply.runs()).forEach(lostKeys::remove);
              lostKeys.forEach(stopRun::accept);
              if (known.rounds().stream().anyMatch(round -> lostKeys.contains(round.run()))) {
                store.updateRounds(date, stored -> stored.withLostRuns(lostKeys));
              }
              return reply
                      .result()
                      .filter(run -> !known.hasFinalRound(run) && !synchronizer.isListed(run))
                      .isPresent()
                  ? synchronizer.fetchResult(date).thenApply(stored -> date)
                  : CompletableFuture.completedFuture(date);
            });
  }

  private void repeatOnFailure(CompletableFuture<?> step) {
    var unused =
        step.whenComplete(
            (result, failure) -> {
              if (failure != null) {
                verifiedState = null;
              }
            });
  }
}
