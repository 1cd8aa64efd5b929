package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.FixedLoad;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.message.EarlierTokens;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;

/** Resolves one agent's committed tokens of one run. Not thread-safe. */
public final class SelectionReader {
  private final int agent;
  private final SelectionKey key;
  private final PlanSource source;
  private final RunRequest request;
  private final Map<Long, PlanChain> plansByDigest = new HashMap<>(2);

  public SelectionReader(AgentIdentity identity, PlanSource source, long run, RunRequest request) {
    this.agent = identity.getNumber();
    this.key = new SelectionKey(identity, run, request.getAncestors());
    this.source = source;
    this.request = request;
  }

  /** Returns the selection of {@code token}, as if no slot had been frozen. */
  public Selection resolve(Token token, long dailyWattHours) {
    return resolve(token, dailyWattHours, new int[0], List.of(), 0);
  }

  /** The agent's tokens in {@code earlier}, which is oldest first, are in {@code row}. */
  public Selection resolve(
      Token token, long dailyWattHours, int[] fallbackWatts, List<EarlierTokens> earlier, int row) {
    int firstCountedSlot =
        earlier.stream()
            .filter(run -> run.addedRows().get(row))
            .mapToInt(EarlierTokens::frozenSlotCount)
            .findFirst()
            .orElse(0);
    Supplier<int[]> profile =
        () -> {
          int[] watts = request.computeProfile(dailyWattHours, fallbackWatts);
          Arrays.fill(watts, 0, firstCountedSlot, 0);
          return watts;
        };
    if (!token.isJoined()) {
      return new Selection(
          agent, Selection.Kind.STANDARD_PROFILE, -1, profile.get(), Optional.empty());
    }
    List<EarlierTokens> runs =
        earlier.stream().dropWhile(run -> run.frozenSlotCount() == 0).toList();
    IntFunction<Token> getStart =
        age -> age < runs.size() ? runs.get(age).tokens().get(row) : token;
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

  /**
   * Resolves {@code row} of an amendment's {@code round} from the backup of its base. That needs no
   * plan set unless the agent has moved, and then only those that the move needed.
   */
  public Selection continueBackup(byte[] baseCiphertext, Reply.Tokens round, int row) {
    Selection base = decryptBackup(baseCiphertext);
    Token inherited = round.earlierTokens().get(round.earlierTokens().size() - 1).tokens().get(row);
    Token token = round.tokens().get(row);
    if (base.kind() == Selection.Kind.UNRESOLVED || token.withoutTag().equals(inherited)) {
      return base;
    }
    Supplier<int[]> profile =
        () -> request.computeProfile(round.dailyWattHours()[row], round.fallbackWatts());
    return addChange(base.countedWatts(), inherited, token, request.getFrozenSlotCount(), profile)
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
    List<PlanSet> versions = source.getVersions(agent, request.date());
    return Optional.ofNullable(
        plansByDigest.compute(
            digest,
            (unused, known) ->
                known != null && versions.contains(known.plans())
                    ? known
                    : key.getDigests().findChain(versions, digest, request).orElse(null)));
  }

  /** Encrypts the agent's selection in the last round; never call it for another round. */
  public byte[] encryptBackup(Selection selection) {
    return encryptBackup(selection, selection.toFollowedPlan().watts());
  }

  /** Like {@link #encryptBackup(Selection)}, for a home that was told {@code followedWatts}. */
  public byte[] encryptBackup(Selection selection, int[] followedWatts) {
    long submissionDigest =
        selection
            .plans()
            .map(plans -> computeDigest(source.getSubmittedPlans(agent, request.date(), plans)))
            .or(() -> selection.origin().map(Selection.Origin::submissionDigest))
            .orElse(0L);
    return key.encryptBackup(
        selection,
        new Selection.Origin(
            submissionDigest, Arrays.copyOf(followedWatts, request.getFrozenSlotCount())),
        computeMaxPlanSlotCount());
  }

  public long computeDigest(PlanSet plans) {
    return key.getDigests().computeDigest(plans);
  }

  /** A plan with a calendar can go on until the end of the next day. */
  private int computeMaxPlanSlotCount() {
    if (request.lookahead().isEmpty()) {
      return request.getSlotCount();
    }
    DeliveryDay day = request.getHorizon().day();
    long nextDaySeconds = DeliveryDay.computeDaySeconds(day.date().plusDays(1), day.timeZone());
    return Horizon.ofSeconds(day, nextDaySeconds).getSlotCount();
  }

  public Selection decryptBackup(byte[] ciphertext) {
    return key.decryptBackup(ciphertext, request.getSlotCount());
  }
}
