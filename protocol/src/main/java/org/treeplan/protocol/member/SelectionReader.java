package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.message.EarlierTokens;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;

/** Resolves one agent's committed tokens of one run. Not thread-safe. */
public final class SelectionReader {
  private final int agent;
  private final SelectionKey key;
  private final PlanSource source;
  private final RunRequest request;
  private final Map<Long, PlanSet> plansByDigest = new HashMap<>(2);
  private @Nullable Selection backup;

  public SelectionReader(AgentIdentity identity, PlanSource source, long run, RunRequest request) {
    this.agent = identity.getNumber();
    this.key = new SelectionKey(identity, run, request.getAncestors());
    this.source = source;
    this.request = request;
  }

  public Selection resolve(Token token, long dailyWattHours) {
    return resolve(token, dailyWattHours, new int[0]);
  }

  /** Returns the selection of {@code token}, as if no slot had been frozen. */
  public Selection resolve(Token token, long dailyWattHours, int[] fallbackWatts) {
    return resolve(token, dailyWattHours, fallbackWatts, List.of(), 0);
  }

  /** The agent's tokens in {@code earlier}, which is oldest first, are in {@code row}. */
  public Selection resolve(
      Token token, long dailyWattHours, int[] fallbackWatts, List<EarlierTokens> earlier, int row) {
    Supplier<int[]> profile = () -> request.computeProfile(dailyWattHours, fallbackWatts);
    if (!token.isJoined()) {
      return new Selection(
          agent, Selection.Kind.STANDARD_PROFILE, -1, profile.get(), Optional.empty());
    }
    Optional<int[]> later = computeWatts(token, profile);
    Optional<int[]> counted = later.map(int[]::clone);
    for (int age = earlier.size() - 1; age >= 0 && later.isPresent(); age--) {
      Optional<int[]> before = computeWatts(earlier.get(age).tokens().get(row), profile);
      for (int slot = 0; before.isPresent() && slot < earlier.get(age).frozenSlotCount(); slot++) {
        counted.orElseThrow()[slot] += before.get()[slot] - later.get()[slot];
      }
      later = before;
    }
    return later.isEmpty()
        ? new Selection(agent, Selection.Kind.UNRESOLVED, -1, new int[0], Optional.empty())
        : createSelection(token, counted.orElseThrow());
  }

  /** The counted watts can be a plan of the named set or of the anchor's; the newer set wins. */
  private Selection createSelection(Token token, int[] counted) {
    PlanSet named = findPlans(token.digest()).orElseThrow();
    int namedIndex = key.decryptPlanIndex(token, named);
    if (token.isAnchored()) {
      PlanSet anchor = findPlans(token.getAnchorDigest()).orElseThrow();
      List<PlanSet> versions = source.getVersions(agent, request.date());
      boolean isNamedNewer = versions.indexOf(named) < versions.indexOf(anchor);
      for (PlanSet plans : isNamedNewer ? List.of(named, anchor) : List.of(anchor)) {
        OptionalInt match = findMatch(plans, namedIndex, counted);
        if (match.isPresent()) {
          int[] watts = plans.getWatts(match.getAsInt()).clone();
          System.arraycopy(counted, 0, watts, 0, request.getFrozenSlotCount());
          return new Selection(
              agent, Selection.Kind.PLAN, match.getAsInt(), watts, Optional.of(plans), counted);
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

  /** The longest match wins, so the index stays when a later amendment freezes more slots. */
  private OptionalInt findMatch(PlanSet plans, int namedIndex, int[] counted) {
    HorizonPlans horizon = new HorizonPlans(plans, request);
    return IntStream.rangeClosed(0, request.getFrozenSlotCount())
        .flatMap(
            first ->
                IntStream.concat(
                        IntStream.of(namedIndex, plans.getDefaultIndex()),
                        IntStream.range(0, plans.getPlanCount()))
                    .filter(index -> index < plans.getPlanCount())
                    .filter(
                        index ->
                            Arrays.equals(
                                horizon.getCountedWatts(index),
                                first,
                                counted.length,
                                counted,
                                first,
                                counted.length)))
        .findFirst();
  }

  /** Returns the anchor plus the shift of {@code token}, unless one of their plan sets is lost. */
  private Optional<int[]> computeWatts(Token token, Supplier<int[]> profile) {
    if (!token.isJoined()) {
      return Optional.of(profile.get());
    }
    Optional<int[]> anchor =
        token.isAnchored()
            ? findPlans(token.getAnchorDigest())
                .map(plans -> getCountedWatts(plans, plans.getDefaultIndex()))
            : Optional.of(profile.get());
    return anchor.flatMap(
        anchorWatts ->
            findPlans(token.digest())
                .map(
                    plans -> {
                      int[] candidate = getCountedWatts(plans, key.decryptPlanIndex(token, plans));
                      int[] defaultWatts = getCountedWatts(plans, plans.getDefaultIndex());
                      int[] watts = new int[anchorWatts.length];
                      Arrays.setAll(
                          watts, slot -> anchorWatts[slot] + candidate[slot] - defaultWatts[slot]);
                      return watts;
                    }));
  }

  private int[] getCountedWatts(PlanSet plans, int index) {
    return new HorizonPlans(plans, request).getCountedWatts(index);
  }

  private Optional<PlanSet> findPlans(long digest) {
    List<PlanSet> versions = source.getVersions(agent, request.date());
    return Optional.ofNullable(
        plansByDigest.compute(
            digest,
            (unused, known) ->
                known != null && versions.contains(known)
                    ? known
                    : key.findPlans(versions, digest).orElse(null)));
  }

  /** Encrypts the agent's selection in the last round; never call it for another round. */
  public byte[] encryptBackup(Selection selection) {
    return key.encryptBackup(selection, computeMaxPlanSlotCount());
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

  /** An agent has only one backup per run, so the result is cached. */
  public Selection decryptBackup(byte[] ciphertext) {
    if (backup == null) {
      backup = key.decryptBackup(ciphertext, request.getSlotCount());
    }
    return backup;
  }
}
