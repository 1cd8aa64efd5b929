package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.optimize.ClassicChooser;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.AsyncValue;
import org.treeplan.protocol.token.Token;

/**
 * The only role that reads an agent's plans. It answers each poll with a masked delta and a fresh
 * token, and keeps no round state: its working plan is in the token that comes with the poll.
 */
public final class Member {
  private record LoadedPlans(PlanSet plans, long digest, PlanChooser chooser) {}

  private final AgentContext context;
  private final AgentIdentity identity;
  private final PlanSource source;
  private final SelectionKey key;
  private final ReplyMasker masker;
  private final AsyncValue<List<Long>> dailyWattHours;
  private final long[] lastIterationByLane = new long[IterationKind.LANE_COUNT];
  private @Nullable LoadedPlans loaded;

  public Member(
      AgentContext context, AgentIdentity identity, PlanSource source, RandomGenerator random) {
    this.context = context;
    this.identity = identity;
    this.source = source;
    key = new SelectionKey(identity, context.getSpec().key());
    masker = new ReplyMasker(context, identity, random);
    dailyWattHours =
        new AsyncValue<>(
            () ->
                context.mapAgents(
                    new int[] {context.getIndex()}, Reply.PublicAgent::dailyWattHours));
  }

  public void receivePoll(Scope scope, int relay, AgentMessage.MemberPoll poll) {
    int lane = scope.kind().getLane();
    if (scope.iteration() > lastIterationByLane[lane]) {
      lastIterationByLane[lane] = scope.iteration();
      AgentMessage reply = createReply(scope, poll);
      if (reply instanceof AgentMessage.Abstention abstention
          && abstention.cold()
          && scope.kind() != IterationKind.WARM_UP) {
        // A home that has just returned may get no second poll, so it replies late instead.
        Runnable retry =
            context.bindToGeneration(() -> context.send(scope, relay, createReply(scope, poll)));
        masker.whenKeysAgreed(
            poll.token().isJoined() ? retry : () -> dailyWattHours.whenLoaded(retry));
      } else {
        context.send(scope, relay, reply);
      }
    }
  }

  private AgentMessage createReply(Scope scope, AgentMessage.MemberPoll poll) {
    if (!identity.accepts(context.getRequest().tree())) {
      return new AgentMessage.Abstention(false);
    }
    List<Long> energy = poll.token().isJoined() ? List.of() : dailyWattHours.poll();
    if (!masker.selectTeam(context.getTeam(scope)) || energy == null) {
      return new AgentMessage.Abstention(true);
    }
    long[] words = new long[ReplyLayout.getWidth(context.getRequest().getSlotCount())];
    if (poll.token().isJoined()) {
      return createMove(scope, poll, words);
    }
    return scope.kind().isJoin()
        ? createJoin(scope, poll, energy.get(0), words)
        : createMaskedReply(words, 0, 0);
  }

  private AgentMessage createJoin(
      Scope scope, AgentMessage.MemberPoll poll, long wattHours, long[] words) {
    RunRequest request = context.getRequest();
    PlanSet plans = source.findLatestVersion(identity.getNumber(), request.date()).orElse(null);
    if (plans == null || plans.getSlotCount() != request.getSlotCount()) {
      return new AgentMessage.Abstention(false);
    }
    if (loaded == null || !loaded.plans().equals(plans)) {
      loaded =
          new LoadedPlans(
              plans,
              key.computeDigest(plans),
              new PlanChooser(plans, context.getRequest().search()));
    }
    SelectionKey.Randomness randomness = key.deriveRandomness(scope.iteration());
    SplittableRandom random = new SplittableRandom(randomness.seed());
    boolean sampled = scope.kind() == IterationKind.RANDOMIZED_JOIN;
    boolean randomized =
        sampled
            ? random.nextInt(IterationKind.RANDOMIZED_JOIN_ODDS) == 0
            : scope.kind() == IterationKind.FULLY_RANDOMIZED_JOIN;
    int planIndex = randomized ? random.nextInt(plans.getPlanCount()) : plans.getDefaultIndex();
    boolean isClassic = request.search().isClassic();
    if (isClassic) {
      planIndex =
          ClassicChooser.choosePlan(
              request.search().objective(), plans, poll.signal().orElseThrow().total());
    }
    int[] profile = StandardProfile.computeWatts(request.profileShape(), wattHours);
    plans.addTo(words, planIndex, 1);
    for (int slot = 0; slot < profile.length; slot++) {
      words[slot] -= profile[slot];
    }
    int[] watts = plans.getWatts(planIndex);
    boolean repeatsDefault =
        sampled && Arrays.equals(watts, plans.getWatts(plans.getDefaultIndex()));
    ReplyLayout.setHeader(
        words, new long[0], isClassic || (!repeatsDefault && !Arrays.equals(profile, watts)));
    return createMaskedReply(words, planIndex ^ randomness.pad(), loaded.digest());
  }

  private AgentMessage createMove(Scope scope, AgentMessage.MemberPoll poll, long[] words) {
    Token token = poll.token();
    if (loaded == null || loaded.digest() != token.digest()) {
      loaded =
          key.findPlans(getVersions(), token)
              .map(
                  plans ->
                      new LoadedPlans(
                          plans,
                          token.digest(),
                          new PlanChooser(plans, context.getRequest().search())))
              .orElse(null);
    }
    if (loaded == null) {
      return new AgentMessage.Abstention(false);
    }
    PlanSet plans = loaded.plans();
    int workingIndex = key.decryptPlanIndex(token);
    SelectionKey.Randomness randomness = key.deriveRandomness(scope.iteration());
    long[] statistics = new long[PlanChooser.STATISTIC_COUNT];
    int planIndex =
        loaded
            .chooser()
            .choosePlan(poll.signal().orElseThrow(), workingIndex, randomness.seed(), statistics);
    if (planIndex != workingIndex) {
      plans.addTo(words, planIndex, 1);
      plans.addTo(words, workingIndex, -1);
    }
    ReplyLayout.setHeader(
        words,
        statistics,
        planIndex != workingIndex
            && !Arrays.equals(plans.getWatts(planIndex), plans.getWatts(workingIndex)));
    // A multiplication instead of a branch, so that a warm-up compiles the code that a move runs.
    int moveFactor = scope.kind().getMoveFactor();
    for (int i = 0; i < words.length; i++) {
      words[i] *= moveFactor;
    }
    return createMaskedReply(words, planIndex ^ randomness.pad(), 0);
  }

  private AgentMessage createMaskedReply(long[] words, int ciphertext, long digest) {
    byte[] nonce = masker.addMasks(words);
    return new AgentMessage.MemberReply(words, nonce, (byte) ciphertext, digest);
  }

  private List<PlanSet> getVersions() {
    return source.getVersions(identity.getNumber(), context.getRequest().date());
  }
}
