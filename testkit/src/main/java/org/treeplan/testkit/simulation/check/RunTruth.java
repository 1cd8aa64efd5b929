package org.treeplan.testkit.simulation.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.admission.SubtractedBatch;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.member.SelectionReader;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.EarlierTokens;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.testkit.simulation.Population;
import org.treeplan.testkit.simulation.Violation;

/** One run as the committed log and the agents' secrets define it. */
public final class RunTruth {
  /**
   * A round, the simulated time of its commit, and each agent's plan index (-1 at the standard
   * profile).
   */
  public record CommittedRound(Round round, long commitNanos, short[] planIndexes, int[][] watts) {}

  private final Population population;
  private final String id;
  private RunRequest request;
  private final List<CommittedRound> rounds = new ArrayList<>();

  private final TokenTable tokens;
  private final SelectionReader[] readers;
  private @Nullable RunSpec spec;

  private @Nullable RunTruth base;
  private boolean finalized;

  /** The tokens from which the frozen slots follow, oldest first. */
  private final List<EarlierTokens> earlierTokens = new ArrayList<>();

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

  /** Returns the definition unless no host has loaded it. */
  Optional<RunSpec> findSpec() {
    return Optional.ofNullable(spec);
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
      int[] watts = StandardProfile.computeWatts(request.profileShape(), getDailyWattHours(agent));
      return new Selection(agent, Selection.Kind.STANDARD_PROFILE, -1, watts, Optional.empty());
    }
    if (readers[agent] == null) {
      readers[agent] = createReader(agent);
    }
    return readers[agent].resolve(token, getDailyWattHours(agent));
  }

  /** Returns whether {@code token} names plans whose reference is not their default plan. */
  public boolean hasRevisedReference(int agent, Token token) {
    return token.isJoined()
        && Stream.of(token.withoutShift(), new Token(0, (byte) 0, token.digest(), 0))
            .anyMatch(anchor -> resolveToken(agent, anchor).kind() == Selection.Kind.ESTIMATE);
  }

  /**
   * Returns the anchor plus the shift of a joined {@code token}. Its watts follow from the
   * submitted plans, and its other words from the agent's reader.
   */
  long[] computeAggregate(int agent, Token token) {
    int[] anchor = readReference(agent, token.withoutShift());
    int[] reference = readReference(agent, new Token(0, (byte) 0, token.digest(), 0));
    Selection named =
        resolveToken(agent, new Token(token.iteration(), token.ciphertext(), token.digest(), 0));
    int[] candidate =
        token.iteration() == 0
            ? reference
            : RoundChecker.fitToHorizon(named.plans().orElseThrow(), reference, request)
                .getWatts(named.planIndex());
    long[] aggregate = readers[agent].computeAggregate(token).orElseThrow();
    for (int slot = 0; slot < request.getSlotCount(); slot++) {
      aggregate[slot] = (long) anchor[slot] + candidate[slot] - reference[slot];
    }
    return aggregate;
  }

  private int[] readReference(int agent, Token unshifted) {
    Selection selection = resolveToken(agent, unshifted);
    int[] watts = selection.countedWatts();
    var checker =
        new ReferenceChecker(
            request, population.getSubmittedPlans().getVersions(agent, request.date()));
    Violation.require(
        selection.plans().map(plans -> checker.isReference(watts, plans)).orElse(true),
        Violation.Invariant.EXACT,
        () -> "the reference of agent " + agent + " does not follow from its submitted plans");
    return watts;
  }

  /** Returns the load at which {@code agent} is counted in round {@code roundNumber}. */
  public int[] getWatts(int roundNumber, int agent) {
    return rounds.get(roundNumber).watts()[agent];
  }

  public Selection getLatestSelection(int agent) {
    if (base != null && tokens.get(agent).equals(base.tokens.get(agent).withoutTag())) {
      return base.getLatestSelection(agent);
    }
    Selection selection = resolveToken(agent, tokens.get(agent));
    return earlierTokens.isEmpty() || !tokens.isJoined(agent)
        ? selection
        : readers[agent].resolve(
            tokens.get(agent), getDailyWattHours(agent), new int[0], earlierTokens, agent);
  }

  /** Returns the plan sets from which the agent's counted load follows. */
  List<PlanSet> listCountedPlans(int agent) {
    return Stream.concat(Stream.of(tokens), earlierTokens.stream().map(EarlierTokens::tokens))
        .map(table -> table.get(agent))
        .filter(Token::isJoined)
        .flatMap(
            token ->
                Stream.of(
                    token.withoutShift(),
                    new Token(token.iteration(), token.ciphertext(), token.digest(), 0)))
        .flatMap(token -> resolveToken(agent, token).plans().stream())
        .toList();
  }

  public Token getToken(int agent) {
    return tokens.get(agent);
  }

  /** Starts from the anchors of {@code replaced}, as a fresh run with enrolled homes does. */
  void inheritAnchors(RunTruth replaced) {
    IntStream.range(0, tokens.getSize())
        .forEach(agent -> tokens.set(agent, replaced.tokens.get(agent).withoutShift()));
    replaced.earlierTokens.forEach(
        step ->
            earlierTokens.add(
                new EarlierTokens(step.tokens().withoutShifts(), step.frozenSlotCount())));
    earlierTokens.add(new EarlierTokens(tokens.copy(), 0));
  }

  /** Makes the current tokens those that the frozen slots keep. */
  void freezeTokens() {
    if (request.getFrozenSlotCount() > 0) {
      earlierTokens.add(new EarlierTokens(tokens.copy(), request.getFrozenSlotCount()));
    }
  }

  private long getDailyWattHours(int agent) {
    return population.getEnrollment(agent).dailyWattHours();
  }

  /** Returns the run whose result this one amends. */
  public Optional<RunTruth> findBase() {
    return Optional.ofNullable(base);
  }

  void inheritResult(RunTruth amended) {
    base = amended;
    for (int agent = 0; agent < tokens.getSize(); agent++) {
      tokens.set(agent, amended.tokens.get(agent).withoutTag());
    }
    earlierTokens.addAll(amended.earlierTokens);
    earlierTokens.add(new EarlierTokens(tokens.copy(), request.getFrozenSlotCount()));
  }

  void addStoredBatch(SubtractedBatch batch) {
    if (rounds.isEmpty()) {
      TokenTable next = batch.replaceAnchors(getSpec().createRosterIndex(), tokens);
      Arrays.stream(batch.offers().agents()).forEach(agent -> tokens.set(agent, next.get(agent)));
    }
  }

  void setSpec(RunSpec spec) {
    this.spec = spec;
  }

  void applyUpdates(Command.RoundContent content) {
    content.updates().forEach(tokens::apply);
  }

  /** The horizon and the shape of the standard profiles change until round 0. */
  void setRequest(RunRequest current) {
    if (!Arrays.equals(current.profileShape(), request.profileShape())) {
      Arrays.fill(readers, null);
    }
    request = current;
  }

  void markFinal() {
    finalized = true;
  }

  /** A run that no host has loaded has only tokens of its ancestors, so its own key is unused. */
  private SelectionReader createReader(int agent) {
    return new SelectionReader(
        population.getIdentity(agent),
        population.getSubmittedPlans(),
        findSpec().map(RunSpec::key).orElse(0L),
        request);
  }
}
