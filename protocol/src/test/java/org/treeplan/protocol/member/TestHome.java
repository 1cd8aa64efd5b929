package org.treeplan.protocol.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.optimize.LocalCostPrices;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.agent.RunContext;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.authority.Grant;
import org.treeplan.protocol.authority.RunAuthority;
import org.treeplan.protocol.authority.SignedGrant;
import org.treeplan.protocol.crypto.FakeCryptography;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.crypto.MaskKeys;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.CommittedTokens;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.LookaheadMode;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.SeenTokens;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TestSpecs;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.Role;
import org.treeplan.protocol.topology.Topology;

/**
 * One member with its disk, and the part of the coordinator, the holders and the ledger that
 * concerns it. Each approved reply is checked against its token.
 */
public final class TestHome implements PlanSource {
  public static final int AGENT = 10;
  private static final byte[] SEED_SHARE = new byte[Keys.KEY_BYTES];

  /** {@code words} are unmasked, and empty without a reply. */
  record Answer(Message.MemberAnswer message, long[] words, long[] hiddenCounts) {
    MemberStatus getStatus() {
      return message.status();
    }

    long[] getDelta() {
      return ReplyLayout.getAggregate(ReplyLayout.getDeltaSection(words));
    }

    boolean changesWatts() {
      return Arrays.stream(Aggregate.getWatts(getDelta())).anyMatch(watts -> watts != 0);
    }

    long getRegret() {
      return ReplyLayout.getStatistics(ReplyLayout.getStatisticsSection(words))[0];
    }

    /** Returns whether the masked counts are those of a move with {@code change}. */
    boolean hasMoveCounts(Change change) {
      long[] expected = new long[words.length];
      ReplyLayout.complete(expected, 0, new long[0], change, TreeSettings.DEFAULT_MIN_MOVERS);
      return ReplyLayout.getCountWord(words) == ReplyLayout.getCountWord(expected)
          && Arrays.equals(
              hiddenCounts,
              ReplyLayout.encodeHiddenCounts(
                  change, TreeSettings.DEFAULT_MIN_MOVERS, /* isUpdate= */ false));
    }
  }

  final AgentIdentity identity = TestPlans.createIdentity(AGENT);
  final MemoryHistory history = new MemoryHistory();
  final List<PlanSet> versions = new ArrayList<>();
  final List<Token> seenTokens = new ArrayList<>();
  final Set<PlanSet> pinnedPlans = new HashSet<>();
  Token token = Token.STANDARD_PROFILE;
  Optional<Token> committedToken = Optional.empty();
  LookaheadMode mode = LookaheadMode.FREE;
  long historyId = 1;

  /** The first seen total that a poll carries. */
  int firstSeenIndex;

  boolean canPin = true;
  int sourceReadCount;

  /** The sum of the approved deltas since round 0. */
  long[] total = {};

  private Optional<Candidates> candidates = Optional.empty();
  private RunSlots slots;
  private AgentContext context;
  private Member member;
  private long run;
  private int sequenceNumber;
  private boolean hasRounds;

  public TestHome(RunRequest request, PlanSet plans) {
    startRun(request);
    submitPlans(plans);
  }

  /** Starts an amendment, or the first run. */
  public void startRun(RunRequest request) {
    run++;
    sequenceNumber = 0;
    slots = new RunSlots(request);
    restartMember();
  }

  void startFreshRun(RunRequest request) {
    hasRounds = false;
    token = Token.STANDARD_PROFILE;
    total = new long[0];
    startRun(request);
  }

  /** The first answer of a member has no reply, so this also polls it once. */
  void restartMember() {
    RunSpec spec = TestSpecs.createSpec(false);
    spec = new RunSpec(run, 1, spec.id(), 0, slots.getRequest(), spec.roster(), RunGrid.NONE);
    var policy = new RosterPolicy(spec.createRosterIndex(), spec.request().tree());
    var cryptography = new FakeCryptography();
    var authority =
        new RunAuthority(spec, Grant.computeCommitment(SEED_SHARE), policy, cryptography);
    authority.acceptGrant(createGrant());
    var scheduler = new ManualScheduler();
    context =
        new AgentContext(
            new RunContext(
                policy,
                authority,
                scheduler,
                scheduler::execute,
                cryptography,
                new SplittableRandom(run),
                AgentFaults.NONE,
                new DropCounter(),
                Set.of()),
            AGENT);
    member = new Member(context, identity, this, history);
    pollMember(IterationKind.ROLL_CALL, 0);
  }

  @Override
  public List<PlanSet> getVersions(int agent, String date) {
    sourceReadCount++;
    return List.copyOf(versions);
  }

  @Override
  public Optional<Candidates> findCandidates(int agent, RunRequest request) {
    sourceReadCount++;
    return candidates;
  }

  @Override
  public boolean pinVersion(int agent, String date, PlanSet plans) {
    sourceReadCount++;
    if (canPin) {
      pinnedPlans.add(plans);
    }
    return canPin;
  }

  public Token getToken() {
    return token;
  }

  public void submitPlans(PlanSet plans) {
    submitCandidates(Candidates.of(plans));
  }

  /** Drops the earlier plan sets that are not pinned. */
  void submitCandidates(Candidates latest) {
    versions.retainAll(pinnedPlans);
    versions.add(0, latest.plans());
    candidates = Optional.of(latest);
    member.invalidatePlans();
  }

  void optOut() {
    PlanSet plans = versions.get(0);
    submitCandidates(new Candidates(plans, new int[] {plans.getDefaultIndex()}, true));
  }

  void loseDisk() {
    versions.clear();
    candidates = Optional.empty();
    history.stored = AgentHistory.createEmpty(AGENT);
    restartMember();
  }

  /** Commits a round 0 that counts this home at its standard profile. */
  void skipRoundZero() {
    hasRounds = true;
  }

  /** Counts the home's update in a seen total. */
  public TestHome commitUpdate() {
    approveReply(pollUpdate());
    hasRounds = true;
    revealTotal();
    return this;
  }

  /** Polls until the home moves its load to {@code cheapSlot}, and approves that reply. */
  public void moveLoad(int cheapSlot) {
    approveReply(
        Stream.generate(() -> pollMove(cheapSlot))
            .limit(64)
            .filter(Answer::changesWatts)
            .findFirst()
            .orElseThrow());
  }

  void revealTotal() {
    seenTokens.add(token.withoutTag());
  }

  void approveReply(Answer answer) {
    Token next = answer.message().reply().orElseThrow().token();
    assertThat(ReplyLayout.computeResidual(answer.words()))
        .isEqualTo(next.getBlindedChecksum() - token.getBlindedChecksum());
    token = next;
    total =
        total.length == 0 ? answer.getDelta() : Aggregate.sum(List.of(total, answer.getDelta()));
    assertThat(resolveToken().orElseThrow().getCounted().toAggregate()).isEqualTo(total);
  }

  Optional<TokenResolver.Match> resolveToken() {
    return new TokenResolver(identity, slots, versions, history.stored).resolveToken(token);
  }

  int[] getCountedWatts() {
    return resolveToken().orElseThrow().getCounted().watts();
  }

  Answer pollStatus() {
    return pollMember(IterationKind.ROLL_CALL, 0);
  }

  Answer pollUpdate() {
    return pollMember(IterationKind.UPDATE, 0);
  }

  Answer pollMove(int cheapSlot) {
    return pollMember(IterationKind.MOVE, cheapSlot);
  }

  CompletableFuture<?> prepareAnswer() {
    return member.prepareAnswer(createPoll(IterationKind.ROLL_CALL, 0), 0);
  }

  /** Sends the last poll's iteration again. */
  Answer repeatMove(int cheapSlot) {
    sequenceNumber--;
    return pollMove(cheapSlot);
  }

  private Answer pollMember(IterationKind kind, int cheapSlot) {
    sequenceNumber++;
    MemberPoll poll = createPoll(kind, cheapSlot);
    assertThat(member.prepareAnswer(poll, 0)).isCompleted();
    Message.MemberAnswer message = member.answerPoll(poll, 0).orElseThrow();
    return message
        .reply()
        .map(reply -> unmaskReply(poll, message, reply))
        .orElseGet(() -> new Answer(message, new long[0], new long[0]));
  }

  private Answer unmaskReply(MemberPoll poll, Message.MemberAnswer message, MaskedReply reply) {
    long[] words = reply.words().clone();
    long[] hiddenCounts = new long[ReplyLayout.HIDDEN_WIDTH];
    for (int side = 0; side < poll.holders().size(); side++) {
      Party holder = poll.holders().get(side);
      var keys = new MaskKeys(run, 1);
      int memberIndex = context.getAuthority().getTopology(0).getMemberIndex(AGENT);
      keys.setKey(
          0,
          context
              .getKey()
              .agreeMaskKey(
                  holder.publicKey(), 0, poll.cohort(), memberIndex, AGENT, holder.agent()));
      long[] mask = new long[words.length];
      keys.addMask(mask, 0, poll.poll().iteration());
      long[] masked = ReplyLayout.selectHiddenCounts(reply.hiddenCounts(), side);
      long[] countMasks = ReplyLayout.takeSpareWords(mask);
      Arrays.setAll(hiddenCounts, index -> masked[index] - countMasks[index]);
      Arrays.setAll(words, index -> words[index] - mask[index]);
    }
    return new Answer(message, words, hiddenCounts);
  }

  private MemberPoll createPoll(IterationKind kind, int cheapSlot) {
    int firstSlot = slots.getFreeze().firstSlot();
    float[] prices = new float[slots.getSlotCount() - firstSlot];
    int[] weights = new int[prices.length];
    for (int index = 0; index < prices.length; index++) {
      weights[index] = firstSlot + index == cheapSlot ? 1 : 2;
      prices[index] = weights[index];
    }
    var signal = new Signal(new long[0], prices, 0, 1, weights, LocalCostPrices.NONE);
    Topology topology = context.getAuthority().getTopology(0);
    int cohort = topology.getCohort(AGENT);
    Set<Integer> hosts = new HashSet<>();
    List<Party> holders =
        topology
            .streamCandidates(Role.HOLDER, cohort)
            .filter(holder -> hosts.add(context.getRosterPolicy().roster().getHost(holder)))
            .limit(context.getRosterPolicy().getHolderCount())
            .mapToObj(holder -> new Party(holder, new byte[Keys.KEY_BYTES]))
            .toList();
    List<Token> carried = seenTokens.subList(firstSeenIndex, seenTokens.size());
    return MemberPoll.create(
        slots,
        new Poll(
            createGrant(),
            (1L << Integer.SIZE) + sequenceNumber,
            kind,
            0,
            hasRounds,
            Optional.of(signal),
            historyId,
            seenTokens.size()),
        new CohortPoll(
            cohort,
            holders,
            new long[0],
            new int[] {AGENT},
            createTable(List.of(token)),
            ZoneSignal.NONE,
            committedToken.map(
                committed -> new CommittedTokens(0, createTable(List.of(committed)))),
            mode,
            Optional.of(
                new SeenTokens(
                    new int[] {firstSeenIndex},
                    new int[] {carried.size()},
                    createTable(carried)))));
  }

  private SignedGrant createGrant() {
    return new SignedGrant(
        new Grant(run, 1, 0, SEED_SHARE, 0, slots.getRequest().includesLookahead()),
        FakeCryptography.createValidSignature());
  }

  public static TokenTable createTable(List<Token> tokens) {
    TokenTable table = TokenTable.create(tokens.size());
    IntStream.range(0, tokens.size()).forEach(row -> table.set(row, tokens.get(row)));
    return table;
  }
}
