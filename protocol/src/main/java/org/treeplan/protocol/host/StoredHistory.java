package org.treeplan.protocol.host;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.treeplan.protocol.member.AgentHistory;
import org.treeplan.protocol.member.MeteredDay;
import org.treeplan.protocol.member.RoundTotal;
import org.treeplan.protocol.member.RunHistory;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.token.Token;

/**
 * The {@link RunHistory} from a run's definition and the host's disk. One write takes the histories
 * of all members that have asked since the previous one began. Runs on the host's scheduler.
 */
final class StoredHistory implements RunHistory {
  private final Reply.Spec definition;
  private final String date;
  private final RoundStore store;
  private final Scheduler scheduler;
  private final int lostRunCount;
  private final Optional<MeteredDay> meteredDay;
  private List<AgentHistory> queued = new ArrayList<>();
  private CompletableFuture<Boolean> queuedResult = new CompletableFuture<>();
  private boolean isWriting;

  private StoredHistory(
      Reply.Spec definition,
      HostEnvironment environment,
      KnownRounds known,
      Optional<MeteredDay> meteredDay) {
    this.meteredDay = meteredDay;
    this.definition = definition;
    date = definition.spec().request().date();
    store = environment.rounds();
    scheduler = environment.scheduler();
    lostRunCount =
        (int)
            known.answeredRuns().stream()
                .filter(run -> run != definition.spec().key())
                .filter(
                    run -> Arrays.stream(definition.recordedRuns()).noneMatch(key -> key == run))
                .count();
  }

  /**
   * Completes on the host's scheduler, after all earlier updates of the store. An enrolled home
   * first records the run. The operator knows the plans of stand-ins, so they need not.
   */
  static CompletableFuture<RunHistory> load(
      Reply.Spec definition,
      HostEnvironment environment,
      int host,
      Optional<MeteredDay> meteredDay) {
    RunSpec spec = definition.spec();
    String date = spec.request().date();
    RoundStore store = environment.rounds();
    if (host >= definition.firstEnrolledHost()) {
      store.updateRounds(date, known -> known.withAnsweredRun(spec.key()));
    }
    return store
        .runAfterUpdates(() -> store.getRounds(date))
        .thenApplyAsync(
            unused -> new StoredHistory(definition, environment, store.getRounds(date), meteredDay),
            environment.scheduler());
  }

  @Override
  public AgentHistory getHistory(int agentNumber) {
    return store.getRounds(date).getHistory(agentNumber);
  }

  @Override
  public CompletableFuture<?> storeHistory(AgentHistory added) {
    queued.add(added);
    if (!isWriting) {
      isWriting = true;
      scheduler.execute(this::writeQueued);
    }
    return queuedResult;
  }

  @Override
  public Token getInheritedToken(int index) {
    int row = Arrays.binarySearch(definition.indexes(), index);
    return row < 0 || definition.inheritedTokens().getSize() == 0
        ? Token.STANDARD_PROFILE
        : definition.inheritedTokens().get(row);
  }

  @Override
  public Optional<RoundTotal> findTotal() {
    return store.getRounds(date).rounds().stream()
        .flatMap(round -> round.findTotal().stream())
        .findFirst();
  }

  @Override
  public boolean hasLostRun() {
    return lostRunCount > 0;
  }

  @Override
  public int countLostRuns() {
    return lostRunCount;
  }

  @Override
  public Optional<MeteredDay> findMeteredDay() {
    return meteredDay;
  }

  private void writeQueued() {
    isWriting = !queued.isEmpty();
    if (!isWriting) {
      return;
    }
    List<AgentHistory> written = queued;
    CompletableFuture<Boolean> result = queuedResult;
    queued = new ArrayList<>();
    queuedResult = new CompletableFuture<>();
    store.updateRounds(date, known -> known.withHistories(written));
    var unused =
        store
            .syncRounds(date)
            .whenCompleteAsync(
                (synced, failure) -> {
                  if (failure == null) {
                    result.complete(true);
                  } else {
                    result.completeExceptionally(failure);
                  }
                  writeQueued();
                },
                scheduler);
  }
}
