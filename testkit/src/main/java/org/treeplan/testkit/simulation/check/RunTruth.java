package org.treeplan.testkit.simulation.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.member.SelectionReader;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.JoinBatch;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.testkit.simulation.Population;

/** One run as the committed log and the agents' secrets define it. */
public final class RunTruth {
  /**
   * A round, the simulated time of its commit, and each agent's plan index (-1 at the standard
   * profile).
   */
  public record CommittedRound(Round round, long commitNanos, short[] planIndexes) {}

  private final Population population;
  private final String id;
  private final RunRequest request;
  private final List<CommittedRound> rounds = new ArrayList<>();
  private final Map<Long, JoinBatch> joinsByIteration = new LinkedHashMap<>();
  private final TokenTable tokens;
  private final SelectionReader[] readers;
  private @Nullable RunSpec spec;
  private int admittedBatchCount;
  private boolean finalized;

  RunTruth(Population population, RunStatus status) {
    this.population = population;
    id = status.id();
    request = status.request();
    tokens = TokenTable.create(status.agentCount());
    readers = new SelectionReader[status.agentCount()];
  }

  public String getId() {
    return id;
  }

  public RunRequest getRequest() {
    return request;
  }

  /** Returns the definition, which is known before any agent sends a message in this run. */
  public RunSpec getSpec() {
    return Objects.requireNonNull(spec);
  }

  public List<CommittedRound> getRounds() {
    return rounds;
  }

  public Round getLatestRound() {
    return rounds.get(rounds.size() - 1).round();
  }

  public boolean isFinal() {
    return finalized;
  }

  /** Decrypts {@code token} with the secret of {@code agent}. */
  public Selection resolveToken(int agent, Token token) {
    if (!token.isJoined()) {
      int[] watts =
          StandardProfile.computeWatts(
              request.profileShape(), population.getEnrollment(agent).dailyWattHours());
      return new Selection(agent, Selection.Kind.STANDARD_PROFILE, -1, watts, Optional.empty());
    }
    if (readers[agent] == null) {
      readers[agent] = createReader(agent);
    }
    return readers[agent].resolve(token, 0);
  }

  /**
   * Like {@link #resolveToken} for the token of a join, which may never be recorded and so can have
   * any digest.
   */
  public Selection resolveJoinToken(int agent, Token token) {
    return createReader(agent).resolve(token, 0);
  }

  /** Returns the load at which {@code agent} is counted in round {@code roundNumber}. */
  public int[] getWatts(int roundNumber, int agent) {
    int planIndex = rounds.get(roundNumber).planIndexes()[agent];
    return planIndex < 0
        ? resolveToken(agent, Token.STANDARD_PROFILE).watts()
        : getLatestSelection(agent).plans().orElseThrow().getWatts(planIndex);
  }

  Selection getLatestSelection(int agent) {
    return resolveToken(agent, tokens.get(agent));
  }

  /** Returns the agents whose join the ledger has recorded, admitted or not. */
  BitSet findRecordedJoiners() {
    return joinsByIteration.values().stream()
        .map(batch -> batch.tokens().agents())
        .collect(BitSet::new, BitSet::or, BitSet::or);
  }

  void setSpec(RunSpec spec) {
    this.spec = spec;
  }

  void recordJoins(JoinBatch batch) {
    joinsByIteration.putIfAbsent(batch.tokens().iteration(), batch);
  }

  /** Applies the tokens of round 0, which admits every recorded join. */
  void applyStart() {
    admitJoins(joinsByIteration.size());
  }

  void applyCommit(Command.CommitRound commit) {
    admitJoins(commit.admittedBatchCount());
    commit.updates().forEach(tokens::apply);
  }

  void markFinal() {
    finalized = true;
  }

  private void admitJoins(int batchCount) {
    joinsByIteration.values().stream()
        .limit(batchCount)
        .skip(admittedBatchCount)
        .forEach(batch -> tokens.apply(batch.tokens()));
    admittedBatchCount = batchCount;
  }

  private SelectionReader createReader(int agent) {
    return new SelectionReader(
        population.getIdentity(agent), population.getSubmittedPlans(), getSpec().key(), request);
  }
}
