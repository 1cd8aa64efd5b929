package org.treeplan.protocol.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.CONFLICT;
import static org.treeplan.protocol.runtime.RefusedException.Reason.NOT_FOUND;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.JoinBatch;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.Roster;

/**
 * The replicated state of one run. A method that throws {@link RefusedException} changes nothing.
 *
 * <pre>
 * JOINING --start--> OPTIMIZING --commit--> OPTIMIZING --finalizeRun--> FINAL
 * JOINING or OPTIMIZING --abandonRun--> ABANDONED
 * </pre>
 */
final class RunRecord {
  /** The current root: its epoch, its agent number and the nonce of its claim. */
  record Claim(int epoch, int agent, long nonce) {}

  /** The stored form. {@code backups} is always empty, because they follow it in blocks. */
  record Snapshot(
      RunSpec spec,
      long[] standardTotal,
      RunHistory history,
      TokenTable tokens,
      Claim claim,
      Optional<byte[]> checkpoint,
      long startedAtMillis,
      long finalizedAtMillis,
      List<Command.Backup> backups,
      boolean isAbandoned) {}

  private final long[] standardTotal;
  private final RunHistory history;
  private final BackupTable backups;
  private RunSpec spec;

  /** Replaced, never modified, so that replies and snapshots can share it. */
  private TokenTable tokens;

  private Claim claim;
  private Optional<byte[]> checkpoint;
  private long startedAtMillis;
  private long finalizedAtMillis;
  private boolean isAbandoned;

  /** Opens a run whose standard profiles sum to {@code standardTotal}. */
  RunRecord(RunSpec spec, long[] standardTotal, BackupTable backups) {
    this(
        new Snapshot(
            spec,
            standardTotal,
            new RunHistory(List.of(), List.of()),
            TokenTable.create(spec.roster().getAgentCount()),
            new Claim(0, -1, 0),
            Optional.empty(),
            0,
            0,
            List.of(),
            false),
        backups);
  }

  RunRecord(Snapshot snapshot, BackupTable backups) {
    spec = snapshot.spec();
    standardTotal = snapshot.standardTotal();
    history = snapshot.history().copy();
    tokens = snapshot.tokens();
    claim = snapshot.claim();
    checkpoint = snapshot.checkpoint();
    startedAtMillis = snapshot.startedAtMillis();
    finalizedAtMillis = snapshot.finalizedAtMillis();
    isAbandoned = snapshot.isAbandoned();
    this.backups = backups;
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        spec,
        standardTotal,
        history.copy(),
        tokens,
        claim,
        checkpoint,
        startedAtMillis,
        finalizedAtMillis,
        List.of(),
        isAbandoned);
  }

  RunSpec getSpec() {
    return spec;
  }

  Claim getClaim() {
    return claim;
  }

  RunPhase getPhase() {
    return findLatestRound()
        .map(round -> round.isFinal() ? RunPhase.FINAL : RunPhase.OPTIMIZING)
        .orElse(isAbandoned ? RunPhase.ABANDONED : RunPhase.JOINING);
  }

  void claimEpoch(Command.ClaimEpoch command) {
    Claim next = new Claim(command.previousEpoch() + 1, command.agent(), command.nonce());
    if (!next.equals(claim)) {
      requireEpoch(command.previousEpoch());
      claim = next;
    }
  }

  void requireUnfinished() {
    require(getPhase().isActive(), isAbandoned ? "it is abandoned" : "it is final");
  }

  void requireEpoch(int epoch) {
    requireUnfinished();
    require(epoch == claim.epoch(), "epoch " + epoch + " is fenced by epoch " + claim.epoch());
  }

  void recordJoins(JoinBatch batch) {
    for (JoinBatch recorded : history.joinBatches()) {
      if (recorded.tokens().iteration() == batch.tokens().iteration()) {
        return;
      }
      require(
          !recorded.tokens().agents().intersects(batch.tokens().agents()),
          "an agent would join twice");
    }
    require(
        batch.delta().length == standardTotal.length
            && batch.tokens().agents().length() <= tokens.getSize(),
        "the join batch does not match its slots and roster");
    history.joinBatches().add(batch);
  }

  boolean isDeadlineDue(long nowMillis) {
    return switch (getPhase()) {
      case JOINING -> nowMillis >= getStartAtMillis();
      case OPTIMIZING -> nowMillis >= spec.getFinalizeAtMillis();
      case FINAL, ABANDONED -> false;
    };
  }

  void applyDeadlines(long nowMillis) {
    if (isDeadlineDue(nowMillis)) {
      start(nowMillis);
    }
    if (isDeadlineDue(nowMillis)) {
      finalizeRun(nowMillis);
    }
  }

  /** Commits round 0, unless it exists: the standard profiles plus all recorded joins. */
  void start(long nowMillis) {
    if (getPhase() != RunPhase.JOINING) {
      return;
    }
    long[] total = standardTotal.clone();
    tokens = tokens.copy();
    for (JoinBatch batch : history.joinBatches()) {
      Aggregate.add(total, batch.delta());
      tokens.apply(batch.tokens());
    }
    startedAtMillis = nowMillis;
    int batchCount = history.joinBatches().size();
    history
        .entries()
        .add(
            new RunHistory.Entry(
                createRound(0, 0, total, Optional.empty(), batchCount), 0, batchCount, List.of()));
  }

  void commit(Command.CommitRound command, long nowMillis) {
    require(getPhase() == RunPhase.OPTIMIZING, "it has no round 0");
    RunHistory.Entry base = history.findLatest().orElseThrow();
    if (base.id() == command.id()) {
      return;
    }
    require(
        base.id() == command.baseId(),
        "base " + command.baseId() + " is not the latest round, " + base.id());
    int batchCount = command.admittedBatchCount();
    require(
        command.total().length == standardTotal.length
            && batchCount >= base.admittedBatchCount()
            && batchCount <= history.joinBatches().size(),
        "the round does not match its slots and join batches");
    Objective objective = spec.request().search().objective();
    require(
        objective
                .computeCost(command.total())
                .compareTo(objective.computeCost(base.round().total()))
            <= 0,
        "the round's cost is worse than that of round " + base.round().number());
    TokenTable next = tokens.copy();
    history
        .joinBatches()
        .subList(base.admittedBatchCount(), batchCount)
        .forEach(batch -> next.apply(batch.tokens()));
    command.updates().forEach(next::apply);
    require(
        next.computeChecksum() == command.tableChecksum(),
        "the root's token table differs from the ledger's");

    tokens = next;
    checkpoint = Optional.of(command.checkpoint());
    long elapsedMillis = Math.max(base.round().elapsedMillis(), nowMillis - startedAtMillis);
    Round round =
        createRound(
            command.iterationCount(),
            elapsedMillis,
            command.total(),
            command.certificate(),
            batchCount);
    history.entries().add(new RunHistory.Entry(round, command.id(), batchCount, command.updates()));
  }

  void finalizeRun(long nowMillis) {
    require(getPhase() == RunPhase.OPTIMIZING, "it has no round 0");
    RunHistory.Entry latest = history.findLatest().orElseThrow();
    history
        .entries()
        .set(
            latest.round().number(),
            new RunHistory.Entry(
                latest.round().toFinal(),
                latest.id(),
                latest.admittedBatchCount(),
                latest.updates()));
    checkpoint = Optional.empty();
    finalizedAtMillis = nowMillis;
  }

  /**
   * Deletes the run's rounds and ends it. It may have continued after the backup, so resuming it
   * could reuse iteration ids, and with them token pads, or produce a second final result.
   */
  void abandonRun() {
    isAbandoned = true;
    history.entries().clear();
    history.joinBatches().clear();
    checkpoint = Optional.empty();
    discardSelections();
  }

  BackupTable getBackupTable() {
    return backups;
  }

  RunStatus getStatus(TreeHealth health) {
    Optional<Round> latest = findLatestRound();
    int recordedCount = history.countJoiners(history.joinBatches().size());
    int joinedCount =
        latest
            .map(round -> round.agentCount() - round.standardProfileCount())
            .orElse(recordedCount);
    int agentCount = latest.map(Round::agentCount).orElse(tokens.getSize());
    int waitingCount =
        Math.min(
            agentCount - joinedCount,
            Math.max(0, recordedCount - joinedCount) + health.maskedJoinerCount());
    return new RunStatus(
        spec.number(),
        spec.id(),
        spec.request(),
        getPhase(),
        agentCount,
        joinedCount,
        waitingCount,
        claim.epoch(),
        health,
        latest,
        startedAtMillis,
        finalizedAtMillis);
  }

  List<Round> getRounds() {
    return history.entries().stream().map(RunHistory.Entry::round).toList();
  }

  Reply.Progress getProgress(long nowMillis) {
    Optional<RunHistory.Entry> latest = history.findLatest();
    return new Reply.Progress(
        findLatestRound(),
        latest.map(RunHistory.Entry::id).orElse(0L),
        latest.map(RunHistory.Entry::admittedBatchCount).orElse(0),
        getStartAtMillis() - nowMillis,
        spec.getFinalizeAtMillis() - nowMillis);
  }

  Reply.RootState getRootState(long nowMillis, TreeHealth lastHealth) {
    requireUnfinished();
    return new Reply.RootState(
        claim.epoch(),
        getProgress(nowMillis),
        standardTotal,
        findLatestRound().map(Round::total).orElse(standardTotal),
        tokens,
        List.copyOf(history.joinBatches()),
        checkpoint,
        lastHealth);
  }

  Optional<Long> findJoinDigest(int rosterIndex) {
    return history.joinBatches().stream()
        .map(JoinBatch::tokens)
        .filter(joins -> joins.agents().get(rosterIndex))
        .map(joins -> joins.digests()[joins.agents().get(0, rosterIndex).cardinality()])
        .findAny();
  }

  /** Returns a round whose tokens are retained; the latest if {@code number} is empty. */
  Round getRoundWithTokens(Optional<Integer> number) {
    if (isAbandoned) {
      throw new RefusedException(
          NOT_FOUND,
          "run "
              + spec.id()
              + " was abandoned by a restore of the ledger; the operator must repeat it");
    }
    Optional<Round> found =
        number.isEmpty()
            ? findLatestRound()
            : getRounds().stream().filter(round -> round.number() == number.get()).findAny();
    if (tokens.getSize() == 0
        || (found.isPresent() && !found.get().isFinal() && !history.canReplay())) {
      throw new RefusedException(
          NOT_FOUND, "the selections of run " + spec.id() + " are past retention");
    }
    return found.orElseThrow(
        () ->
            new RefusedException(
                NOT_FOUND, "run " + spec.id() + " has no round " + number.orElse(0)));
  }

  TokenTable getTokens(Round round, int[] rosterIndexes) {
    return round.number() == findLatestRound().orElseThrow().number()
        ? tokens.select(rosterIndexes)
        : history.replayTokens(round.number(), rosterIndexes);
  }

  /**
   * Returns when the result stops being in use: the end of the delivery day, or finalization if
   * later.
   */
  long getExpiryMillis() {
    RunRequest request = spec.request();
    return Math.max(
        finalizedAtMillis,
        request.dayStartMillis() + 1000L * request.slotSeconds() * request.getSlotCount());
  }

  long estimateBytes() {
    return history.estimateBytes() + (2L * Long.BYTES + 1) * tokens.getSize();
  }

  void discardEarlierRounds() {
    history.discardEarlierRounds();
  }

  void discardSelections() {
    tokens = TokenTable.create(0);
    spec =
        new RunSpec(
            spec.key(),
            spec.number(),
            spec.id(),
            spec.repeat(),
            spec.openedAtMillis(),
            spec.request(),
            new Roster(List.of(), new BitSet()));
  }

  private long getStartAtMillis() {
    return Math.min(spec.request().startAtMillis(), spec.getFinalizeAtMillis());
  }

  private Optional<Round> findLatestRound() {
    return history.findLatest().map(RunHistory.Entry::round);
  }

  private Round createRound(
      int iterationCount,
      long elapsedMillis,
      long[] total,
      Optional<Certificate> certificate,
      int batchCount) {
    return new Round(
        spec.id(),
        history.entries().size(),
        iterationCount,
        false,
        elapsedMillis,
        total,
        certificate,
        tokens.getSize(),
        tokens.getSize() - history.countJoiners(batchCount));
  }

  private void require(boolean condition, String cause) {
    if (!condition) {
      throw new RefusedException(CONFLICT, "run " + spec.id() + ": " + cause);
    }
  }
}
