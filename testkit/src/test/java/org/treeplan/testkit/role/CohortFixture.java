package org.treeplan.testkit.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.agent.RunContext;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.authority.Grant;
import org.treeplan.protocol.authority.RunAuthority;
import org.treeplan.protocol.authority.SignedGrant;
import org.treeplan.protocol.member.AgentHistory;
import org.treeplan.protocol.member.Member;
import org.treeplan.protocol.member.MemberPoll;
import org.treeplan.protocol.member.RoundTotal;
import org.treeplan.protocol.member.RunHistory;
import org.treeplan.protocol.member.RunSlots;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.LookaheadMode;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.PartyTable;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.Role;
import org.treeplan.protocol.topology.RosterIndex;
import org.treeplan.protocol.topology.Topology;
import org.treeplan.protocol.tree.Holder;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.Population;
import org.treeplan.testkit.simulation.SimulatedCryptography;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;

/**
 * The members, holders and collector of cohort 0 of 64 enrolled homes, called without a network.
 */
final class CohortFixture {
  static final int MIN_MOVERS = 4;
  static final int SLOT_COUNT = 8;
  static final int ROOT = 0;

  /** The scope of the first poll that members reply to. */
  static final Scope SCOPE = new Scope((1L << Integer.SIZE) + 2, 0, 0);

  /** With 1, a list swaps the keys of neighboring members. */
  int memberIndexFlip;

  final DropCounter drops = new DropCounter();
  final List<Integer> accusedAgents = new ArrayList<>();
  final Topology topology;
  final List<Party> holderSet;

  private final Simulation simulation;
  private final RunContext run;
  private final SignedGrant grant;
  private final Map<Integer, AgentContext> contexts = new HashMap<>();
  private final Map<Integer, Member> members = new HashMap<>();
  private final List<Holder> holders;

  CohortFixture() {
    CheckedCluster cluster =
        new CheckedCluster(1, new ClusterShape(64, 64, 64, 3, SLOT_COUNT, LinkModel.DATA_CENTER));
    simulation = cluster.getSimulation();
    cluster.openRunWithPlans(
        cluster.createRequest(
            TreeSettings.create(2, 16, MIN_MOVERS, 1),
            SearchSettings.create(Objective.of("peak")),
            60 * SECOND,
            300 * SECOND,
            false));
    simulation.startMachines();
    simulation.getEvents().runFor(SECOND);
    RunSpec spec = cluster.getLatestRun().getSpec();
    SimulatedCryptography cryptography = simulation.getCryptography();
    RosterPolicy policy =
        new RosterPolicy(new RosterIndex(spec.roster(), 0), spec.request().tree());
    byte[] seedShare = cryptography.deriveSeedShare(spec.key());
    grant = SignedGrant.sign(new Grant(spec.key(), 1, ROOT, seedShare, 0, false), cryptography);
    RunAuthority authority =
        new RunAuthority(spec, Grant.computeCommitment(seedShare), policy, cryptography);
    assertThat(authority.acceptGrant(grant)).isTrue();
    run =
        new RunContext(
            policy,
            authority,
            new ImmediateScheduler(),
            Runnable::run,
            cryptography,
            new SplittableRandom(1),
            agent -> 0,
            drops,
            Set.of());
    topology = authority.getTopology(0);
    holderSet =
        topology.streamCandidates(Role.HOLDER, 0).limit(3).mapToObj(this::getParty).toList();
    holders =
        holderSet.stream().map(holder -> new Holder(getContext(holder.agent()), SCOPE, 0)).toList();
  }

  AgentContext getContext(int agent) {
    return contexts.computeIfAbsent(agent, unused -> new AgentContext(run, agent));
  }

  Party getParty(int agent) {
    return getContext(agent).getKey().getParty();
  }

  /** Returns an agent that is neither the root nor a candidate for a holder. */
  Party findOutsider() {
    return getParty(
        IntStream.range(1, 64)
            .filter(agent -> !topology.isCandidate(Role.HOLDER, 0, agent))
            .findFirst()
            .orElseThrow());
  }

  long[] getDefaultWatts(int memberIndex) {
    return Arrays.stream(
            simulation
                .getPopulation()
                .generatePlans(topology.getMember(0, memberIndex), 0)
                .getWatts(0))
        .asLongStream()
        .toArray();
  }

  /** Asks the member at {@code memberIndex} for its join, after a roll call if it has had none. */
  Optional<MaskedReply> pollJoin(int memberIndex, long iteration, List<Party> polledHolderSet) {
    Member member =
        members.computeIfAbsent(
            topology.getMember(0, memberIndex),
            agent -> {
              Population population = simulation.getPopulation();
              Member created =
                  new Member(
                      getContext(agent),
                      population.getIdentity(agent),
                      population.getSubmittedPlans(),
                      new EmptyHistory());
              assertThat(
                      pollMember(
                          created,
                          agent,
                          IterationKind.ROLL_CALL,
                          SCOPE.iteration() - 1,
                          List.of()))
                  .isEmpty();
              return created;
            });
    return pollMember(
        member,
        topology.getMember(0, memberIndex),
        IterationKind.UPDATE,
        iteration,
        polledHolderSet);
  }

  List<MaskedReply> pollJoins(int memberCount) {
    return IntStream.range(0, memberCount)
        .mapToObj(memberIndex -> pollJoin(memberIndex, SCOPE.iteration(), holderSet).orElseThrow())
        .toList();
  }

  /** Sends every holder the key of one member ahead of the list of {@link #SCOPE}. */
  List<RoleResult> sendKeys(int memberIndex) {
    var task =
        new RoleTask.AgreeKeys(
            SCOPE,
            new int[] {memberIndex},
            PartyTable.of(List.of(getParty(topology.getMember(0, memberIndex)))));
    return holders.stream().map(holder -> holder.agreeKeys(task)).toList();
  }

  /** Sends every holder a list of replies to {@link #SCOPE}, {@code age} iterations later. */
  List<RoleResult> checkList(int age, int... memberIndexes) {
    long[] ages = new long[memberIndexes.length];
    Arrays.fill(ages, age);
    List<Party> keys =
        Arrays.stream(memberIndexes)
            .mapToObj(index -> getParty(topology.getMember(0, index ^ memberIndexFlip)))
            .toList();
    BitSet rows = new BitSet();
    rows.set(0, keys.size());
    Scope scope = new Scope(SCOPE.iteration() + age, 0, 0);
    List<RoleResult> results = new ArrayList<>();
    for (int side = 0; side < holders.size(); side++) {
      holders
          .get(side)
          .checkList(
              new RoleTask.CheckList(
                  scope,
                  memberIndexes,
                  IntStream.range(0, ages.length).toArray(),
                  ages,
                  PartyTable.of(keys),
                  rows,
                  side),
              results::add);
    }
    return results;
  }

  /** Has the holders check the first {@code memberCount} members, and returns their count masks. */
  long[] collectCountMasks(int memberCount) {
    return checkList(0, IntStream.range(0, memberCount).toArray()).stream()
        .mapToLong(result -> ((RoleResult.ListChecked) result).countMask())
        .toArray();
  }

  List<RoleResult> releaseMasks(
      RoleTask.Release release, List<MaskedReply> replies, long[] countMasks, Party recipient) {
    return IntStream.range(0, holders.size())
        .mapToObj(
            side ->
                holders
                    .get(side)
                    .releaseMasks(
                        new RoleTask.ReleaseMasks(
                            SCOPE,
                            release,
                            ReplyLayout.getCountWord(sumWords(replies)),
                            countMasks,
                            ReplyLayout.selectHiddenCounts(
                                Aggregate.sum(
                                    replies.stream().map(MaskedReply::hiddenCounts).toList()),
                                side),
                            List.of(),
                            0,
                            recipient,
                            0,
                            getParty(ROOT)),
                        accusedAgents::add))
        .toList();
  }

  List<RoleResult> releaseToRoot(RoleTask.Release release, List<MaskedReply> replies) {
    return releaseMasks(release, replies, collectCountMasks(replies.size()), getParty(ROOT));
  }

  static long[] sumWords(List<MaskedReply> replies) {
    return Aggregate.sum(replies.stream().map(MaskedReply::words).toList());
  }

  private Optional<MaskedReply> pollMember(
      Member member, int agent, IterationKind kind, long iteration, List<Party> polledHolderSet) {
    Poll poll = new Poll(grant, iteration, kind, 0, false, Optional.empty(), 1, 0);
    CohortPoll cohort =
        new CohortPoll(
            0,
            polledHolderSet,
            new long[0],
            new int[] {agent},
            TokenTable.create(1),
            ZoneSignal.NONE,
            Optional.empty(),
            LookaheadMode.DAY_ONLY,
            Optional.empty());
    MemberPoll memberPoll = MemberPoll.create(new RunSlots(run.spec().request()), poll, cohort);
    assertThat(member.prepareAnswer(memberPoll, 0)).isCompleted();
    return member.answerPoll(memberPoll, 0).flatMap(Message.MemberAnswer::reply);
  }

  private static final class EmptyHistory implements RunHistory {
    @Override
    public AgentHistory getHistory(int agentNumber) {
      return AgentHistory.createEmpty(agentNumber);
    }

    @Override
    public CompletableFuture<?> storeHistory(AgentHistory added) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public Token getInheritedToken(int index) {
      return Token.STANDARD_PROFILE;
    }

    @Override
    public Optional<RoundTotal> findTotal() {
      return Optional.empty();
    }

    @Override
    public boolean hasLostRun() {
      return false;
    }
  }

  private static final class ImmediateScheduler implements Scheduler {
    @Override
    public long getNanoTime() {
      return 0;
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      task.run();
    }
  }
}
