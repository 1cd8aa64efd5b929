package org.treeplan.testkit.simulation.check;

import static org.treeplan.testkit.simulation.Violation.require;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.Freeze;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.crypto.MaskKeys;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.LookaheadMode;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.privacy.Part;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.topology.Topology;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.SimulatedCryptography;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation;
import org.treeplan.testkit.simulation.Violation.Invariant;

/**
 * Learns what each token counts without reading it. It removes the masks from every reply, adds the
 * delta to the plan of the polled token, and requires the result to be a submitted candidate with
 * unchanged frozen slots. It shares no logic with the member.
 */
public final class ReplyDecoder implements Observer {
  private record Polled(Poll poll, CohortPoll cohort, int row) {}

  private static final class Home {
    /** A paused agent answers the oldest of these when it resumes, so their count has no limit. */
    final Deque<Polled> polls = new ArrayDeque<>(2);

    @Nullable MaskKeys keys;
    long keysId;
  }

  private final Simulation simulation;
  private final RoundChecker rounds;
  private final LruCache<List<?>, Topology> topologies = new LruCache<>(4);
  private final TokenMap tokens;
  private final Home[] homes;
  private Optional<UnmaskedReply> current = Optional.empty();

  ReplyDecoder(Simulation simulation, RoundChecker rounds, TokenMap tokens) {
    this.simulation = simulation;
    this.rounds = rounds;
    this.tokens = tokens;
    homes =
        Stream.generate(Home::new).limit(simulation.getShape().agentCount()).toArray(Home[]::new);
  }

  /** Returns the reply in the {@link Message.MemberAnswer} that is being sent. */
  public Optional<UnmaskedReply> findCurrentReply() {
    return current;
  }

  @Override
  public void onDeliver(int from, int to, Message message) {
    if (message instanceof Message.HostPoll poll) {
      for (CohortPoll cohort : poll.cohorts()) {
        for (int row = 0; row < cohort.agents().length; row++) {
          homes[cohort.agents()[row]].polls.addFirst(new Polled(poll.poll(), cohort, row));
        }
      }
    }
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    current = Optional.empty();
    if (!(message instanceof Message.MemberAnswer answer)) {
      return;
    }
    Deque<Polled> polls = homes[answer.member().agent()].polls;
    polls.removeIf(
        polled ->
            polled.poll().getRun() == answer.run()
                && polled.poll().iteration() < answer.iteration());
    if (answer.reply().isEmpty()) {
      return;
    }
    // Two gateways can deliver one poll with different holders.
    for (Polled polled : polls) {
      if (polled.poll().getRun() == answer.run()
          && polled.poll().iteration() == answer.iteration()) {
        Optional<long[]> delta = removeMasks(polled, answer);
        current = Optional.of(decodeReply(polled, answer, delta));
        if (delta.isPresent()) {
          return;
        }
      }
    }
  }

  /** Returns the {@link Aggregate} in the reply, or empty if it has other masks. */
  private Optional<long[]> removeMasks(Polled polled, Message.MemberAnswer answer) {
    long[] words = answer.reply().orElseThrow().words();
    long[] masks = new long[words.length];
    MaskKeys keys = getKeys(polled, answer.member());
    for (int side = 0; side < polled.cohort().holders().size(); side++) {
      keys.addMask(masks, side, answer.iteration());
    }
    Arrays.setAll(masks, word -> words[word] - masks[word]);
    return Optional.of(ReplyLayout.getAggregate(ReplyLayout.getDeltaSection(masks)))
        .filter(delta -> delta[0] == (int) delta[0]);
  }

  private MaskKeys getKeys(Polled polled, Message.Announcement member) {
    Home home = homes[member.agent()];
    int layout = polled.poll().layout();
    long id = polled.cohort().computeHolderSetId(layout) + Arrays.hashCode(member.publicKey());
    if (home.keys == null || home.keysId != id) {
      List<Party> holders = polled.cohort().holders();
      long run = polled.poll().getRun();
      home.keysId = id;
      int memberIndex =
          topologies
              .computeIfAbsent(
                  List.of(run, polled.poll().grant().grant().epoch(), layout),
                  unused -> rounds.getTopology(polled.poll()))
              .getMemberIndex(member.agent());
      home.keys = new MaskKeys(run, holders.size());
      for (int side = 0; side < holders.size(); side++) {
        Party holder = holders.get(side);
        byte[] secret = SimulatedCryptography.computeSecret(member.publicKey(), holder.publicKey());
        home.keys.setKey(
            side,
            Keys.deriveKey(
                secret,
                "mask",
                run,
                layout,
                polled.cohort().cohort(),
                memberIndex,
                member.agent(),
                holder.agent()));
      }
    }
    return home.keys;
  }

  private UnmaskedReply decodeReply(
      Polled polled, Message.MemberAnswer answer, Optional<long[]> words) {
    int agent = answer.member().agent();
    RunTruth run = rounds.getRun(answer.run());
    Token base = polled.cohort().tokens().get(polled.row());
    // A dry run reads no token.
    boolean isDryRun = polled.poll().kind() == IterationKind.DRY_RUN;
    CountedPlan previous = run.resolveToken(agent, isDryRun ? Token.STANDARD_PROFILE : base);
    long[] delta = words.orElseGet(() -> new long[Aggregate.getWidth(previous.getWatts().length)]);
    CountedPlan next = previous;
    if (words.isPresent() && !isDryRun) {
      if (!previous.isJoined() || Arrays.stream(delta).anyMatch(word -> word != 0)) {
        next =
            run.getRequest().getKind().countsReadings()
                ? rounds.getDeliveries().applyDelta(run, agent, previous, delta)
                : applyDelta(run, agent, polled, previous, delta);
      }
      tokens.put(agent, answer.reply().orElseThrow().token(), next);
    }
    int[] watts = new int[Aggregate.getSlotCount(delta)];
    Arrays.setAll(watts, slot -> (int) delta[slot]);
    return new UnmaskedReply(polled.poll(), polled.cohort().holders(), base, watts, previous, next);
  }

  private CountedPlan applyDelta(
      RunTruth run, int agent, Polled polled, CountedPlan previous, long[] delta) {
    int slotCount = Aggregate.getSlotCount(delta);
    Freeze freeze =
        polled.poll().hasRounds() ? run.getRequest().getFreeze() : new Freeze(0, slotCount);
    long[] sum = delta.clone();
    if (previous.isJoined()) {
      previous.addTo(sum);
    }
    int[] watts = new int[slotCount];
    for (int slot = 0; slot < slotCount; slot++) {
      require(
          !freeze.isFrozen(slot) || delta[slot] == 0,
          Invariant.EXACT,
          () -> "agent %s changes a frozen slot in run %s".formatted(agent, run.getId()));
      watts[slot] = freeze.isFrozen(slot) ? previous.getWatts()[slot] : (int) sum[slot];
    }
    long[] lookahead = computeLookahead(run, polled.poll(), previous, delta, freeze);
    Freeze compared =
        new Freeze(
            run.getRequest().getFrozenSlotCount(),
            polled.cohort().lookaheadMode() == LookaheadMode.DAY_ONLY
                ? run.getRequest().getDaySlotCount()
                : freeze.endSlot());
    List<PlanSet> versions =
        new ArrayList<>(
            simulation
                .getPopulation()
                .getSubmittedPlans()
                .getVersions(agent, run.getRequest().date()));
    int daySlotCount = run.getRequest().getDaySlotCount();
    if (compared.endSlot() > daySlotCount) {
      // A short plan matches any night, so a long one with the same day comes first.
      versions.sort(Comparator.comparing(plans -> plans.getSlotCount() <= daySlotCount));
    }
    for (PlanSet plans : versions) {
      for (int index = 0; index < plans.getPlanCount(); index++) {
        if (RunTruth.agreeInUnfrozenSlots(plans.getWatts(index), watts, compared)) {
          CountedPlan next =
              previous.createSuccessor(
                  watts,
                  lookahead,
                  new CountedPlan.Candidate(plans, index),
                  polled.poll().kind().asksForUpdate());
          if (Arrays.equals(
              next.toAggregate(), slotCount, sum.length, sum, slotCount, sum.length)) {
            require(
                plans.getSlotCount() > daySlotCount
                    || !previous.isJoined()
                    || previous.isLong(daySlotCount)
                    || !new PlanParts(run.getRequest()).differIn(Part.LOOKAHEAD, previous, next),
                Invariant.EXACT,
                () ->
                    "agent %s changes the lookahead of a short plan in run %s"
                        .formatted(agent, run.getId()));
            return next;
          }
        }
      }
    }
    throw new Violation(
        Invariant.EXACT,
        "agent %s replies in run %s with a plan that it never submitted: %s"
            .formatted(agent, run.getId(), Arrays.toString(sum)),
        null);
  }

  /** A short plan's delta repeats its morning after midnight, except in a move under prices. */
  private static long[] computeLookahead(
      RunTruth run, Poll poll, CountedPlan previous, long[] delta, Freeze freeze) {
    int daySlotCount = run.getRequest().getDaySlotCount();
    long[] lookahead =
        new long[Aggregate.getSlotCount(delta) > daySlotCount ? Aggregate.getSlotCount(delta) : 0];
    boolean repeatsMorning =
        poll.kind().asksForUpdate() || !run.getRequest().search().objective().isPrice();
    for (int slot = daySlotCount; slot < lookahead.length; slot++) {
      // Simulated days have no DST transition.
      long extension = repeatsMorning && !freeze.isFrozen(slot) ? delta[slot - daySlotCount] : 0;
      lookahead[slot] = previous.getLookaheadWatts(slot) + delta[slot] - extension;
    }
    return lookahead;
  }
}
