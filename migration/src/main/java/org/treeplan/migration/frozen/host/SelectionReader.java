package org.treeplan.migration.frozen.host;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.migration.frozen.run.EarlierTokens;
import org.treeplan.migration.frozen.run.RunRequest;
import org.treeplan.migration.frozen.run.Token;

/** Resolves one agent's committed tokens of one run. Not thread-safe. */
public final class SelectionReader {
  private final int agent;
  private final SelectionKey key;
  private final List<PlanSet> versions;
  private final RunRequest request;
  private final Map<Long, PlanChain> plansByDigest = new HashMap<>(2);

  /** {@code versions} are the agent's plan sets, newest first. */
  public SelectionReader(
      AgentIdentity identity, List<PlanSet> versions, long run, RunRequest request) {
    this.agent = identity.getNumber();
    this.key = new SelectionKey(identity, run, request.getAncestors());
    this.versions = versions;
    this.request = request;
  }

  /**
   * Returns the selection of {@code token}, as if no slot had been frozen and its profile were 0.
   */
  Selection resolve(Token token) {
    return resolve(token, () -> new int[request.getSlotCount()], List.of());
  }

  /** {@code earlier} has the agent's tokens alone, oldest first. */
  public Selection resolve(
      Token token, Supplier<int[]> computeProfile, List<EarlierTokens> earlier) {
    int firstCountedSlot =
        earlier.stream()
            .filter(run -> run.addedRows().get(0))
            .mapToInt(EarlierTokens::frozenSlotCount)
            .findFirst()
            .orElse(0);
    Supplier<int[]> profile =
        () -> {
          int[] watts = computeProfile.get().clone();
          Arrays.fill(watts, 0, firstCountedSlot, 0);
          return watts;
        };
    if (!token.isJoined()) {
      return new Selection(
          agent, Selection.Kind.STANDARD_PROFILE, -1, profile.get(), Optional.empty());
    }
    List<EarlierTokens> runs =
        earlier.stream().dropWhile(run -> run.frozenSlotCount() == 0).toList();
    IntFunction<Token> getStart = age -> age < runs.size() ? runs.get(age).tokens().get(0) : token;
    Optional<int[]> counted = computeWatts(getStart.apply(0), profile);
    for (int age = 0; age < runs.size() && counted.isPresent(); age++) {
      counted =
          addChange(
              counted.get(),
              getStart.apply(age),
              getStart.apply(age + 1),
              runs.get(age).frozenSlotCount(),
              profile);
    }
    return counted
        .map(watts -> createSelection(token, watts))
        .orElseGet(() -> Selection.createUnresolved(agent));
  }

  /** Returns {@code counted} after a run that changed the token, from {@code firstSlot} on. */
  private Optional<int[]> addChange(
      int[] counted, Token start, Token end, int firstSlot, Supplier<int[]> profile) {
    Optional<int[]> before = computeWatts(start, profile);
    Optional<int[]> after = computeWatts(end, profile);
    if (before.isEmpty() || after.isEmpty()) {
      return Optional.empty();
    }
    int[] watts = counted.clone();
    for (int slot = firstSlot; slot < watts.length; slot++) {
      watts[slot] += after.get()[slot] - before.get()[slot];
    }
    return Optional.of(watts);
  }

  /**
   * A shift and an anchor of different sets can add up to a plan of either; the shift's set wins.
   * That plan must also have the counted local cost and moved count, or the selections would not
   * add up to the round.
   */
  private Selection createSelection(Token token, int[] counted) {
    PlanChain namedChain = findPlans(token.digest()).orElseThrow();
    PlanSet named = namedChain.plans();
    int namedIndex = key.decryptPlanIndex(token, named);
    if (token.getAnchorDigest() == token.digest()
        && (token.iteration() != 0 || namedChain.parent().isEmpty())) {
      return selectPlan(named, namedIndex, counted);
    }
    if (token.isAnchored() && token.getAnchorDigest() != PlanDigests.toDayDigest(token.digest())) {
      long[] aggregate = computeAggregate(token).orElseThrow();
      int firstSlot = request.getFrozenSlotCount();
      for (PlanChain chain :
          List.of(namedChain, findPlans(token.getAnchorDigest()).orElseThrow())) {
        PlanSet plans = chain.plans();
        HorizonPlans horizonPlans = new HorizonPlans(chain, request);
        // The nearest match wins, so the index stays when a later amendment freezes more slots.
        FixedLoad load = new FixedLoad(counted, counted.length, Optional.empty());
        Optional<Integer> match =
            IntStream.range(0, plans.getPlanCount())
                .filter(
                    index ->
                        Aggregate.getMovedCount(aggregate)
                                == (index == plans.getDefaultIndex() ? 0 : 1)
                            && plans.getLocalCost(index) == Aggregate.getLocalCost(aggregate))
                .filter(
                    index ->
                        Arrays.equals(
                            horizonPlans.getCountedWatts(index),
                            firstSlot,
                            counted.length,
                            counted,
                            firstSlot,
                            counted.length))
                .boxed()
                .min(
                    Comparator.<Integer>comparingLong(
                            index -> load.computeDistanceWatts(horizonPlans.getCountedWatts(index)))
                        .thenComparing(index -> index != namedIndex));
        if (match.isPresent()) {
          return selectPlan(plans, match.get(), counted);
        }
      }
    }
    return new Selection(
        agent,
        Selection.Kind.ESTIMATE,
        namedIndex,
        named.getWatts(namedIndex),
        Optional.of(named),
        counted);
  }

  private Selection selectPlan(PlanSet plans, int index, int[] counted) {
    int[] watts = plans.getWatts(index).clone();
    System.arraycopy(counted, 0, watts, 0, request.getFrozenSlotCount());
    return new Selection(agent, Selection.Kind.PLAN, index, watts, Optional.of(plans), counted);
  }

  /** Returns the anchor plus the shift of {@code token}, unless one of their plan sets is lost. */
  private Optional<int[]> computeWatts(Token token, Supplier<int[]> profile) {
    if (!token.isJoined()) {
      return Optional.of(profile.get());
    }
    return computeAggregate(token)
        .map(
            aggregate -> {
              int[] watts =
                  token.isAnchored()
                      ? new int[Aggregate.getSlotCount(aggregate)]
                      : profile.get().clone();
              Arrays.setAll(watts, slot -> watts[slot] + (int) aggregate[slot]);
              return watts;
            });
  }

  /**
   * Returns the {@link Aggregate} of a joined {@code token}, without a standard profile and as if
   * no slot had been frozen. It is empty if a plan set is lost.
   */
  public Optional<long[]> computeAggregate(Token token) {
    Optional<PlanChain> named = findPlans(token.digest());
    Optional<PlanChain> anchor =
        token.isAnchored() ? findPlans(token.getAnchorDigest()) : Optional.empty();
    if (named.isEmpty() || (token.isAnchored() && anchor.isEmpty())) {
      return Optional.empty();
    }
    HorizonPlans plans = new HorizonPlans(named.get(), request);
    long[] aggregate = new long[Aggregate.getWidth(plans.getCountedWatts(0).length)];
    anchor.ifPresent(chain -> new HorizonPlans(chain, request).addReference(aggregate, 1));
    if (token.iteration() != 0) {

      plans.addPlan(aggregate, key.decryptPlanIndex(token, named.get().plans()), 1);
      plans.addReference(aggregate, -1);
    }
    return Optional.of(aggregate);
  }

  private Optional<PlanChain> findPlans(long digest) {

    return Optional.ofNullable(
        plansByDigest.computeIfAbsent(
            digest, unused -> key.getDigests().findChain(versions, digest, request).orElse(null)));
  }

  public Selection decryptBackup(byte[] ciphertext) {
    return key.decryptBackup(ciphertext, request.getSlotCount());
  }
}
