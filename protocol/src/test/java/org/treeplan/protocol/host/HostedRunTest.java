package org.treeplan.protocol.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.protocol.agent.RunContext;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.authority.Grant;
import org.treeplan.protocol.authority.RunAuthority;
import org.treeplan.protocol.authority.SignedGrant;
import org.treeplan.protocol.crypto.Cryptography;
import org.treeplan.protocol.crypto.FakeCryptography;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.MemoryHistory;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.LookaheadMode;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TestSpecs;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.runtime.RecordingNetwork;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.RosterIndex;

class HostedRunTest {
  private static final RunSpec SPEC = TestSpecs.createSpec(false);
  private static final int HOST = 1;
  private static final int AGENT = HOST * TestSpecs.AGENTS_PER_HOST;
  private static final byte[] SEED_SHARE = new byte[Keys.KEY_BYTES];
  private static final byte[] VALID_SIGNATURE = FakeCryptography.createValidSignature();

  private final ManualScheduler scheduler = new ManualScheduler();
  private final RecordingNetwork network = new RecordingNetwork();
  private final DropCounter drops = new DropCounter();
  private final HostedRun run = createRun(/* hasSeenOpening= */ false);

  @Test
  void answersOnlyForItsOwnAgents() {
    sendPoll(createGrant(1, VALID_SIGNATURE), toIteration(1, 1), AGENT - 1, AGENT, AGENT + 1);

    assertThat(listAnswers()).extracting(answer -> answer.member().agent()).containsExactly(AGENT);
    assertThat(drops.getCount(DropReason.OUT_OF_ROLE)).isEqualTo(2);
  }

  @Test
  void dropsAPollWithoutAValidGrantForItsEpoch() {
    sendPoll(createGrant(1, new byte[] {2}), toIteration(1, 1), AGENT);
    sendPoll(createGrant(1, VALID_SIGNATURE), toIteration(2, 1), AGENT);

    assertThat(listAnswers()).isEmpty();
    assertThat(drops.getCount(DropReason.NOT_GRANTED)).isEqualTo(2);
  }

  @Test
  void answersNoPollOfAnEarlierIterationOrEpoch() {
    pollAgent(1, 2);
    pollAgent(1, 1);
    pollAgent(2, 1);
    pollAgent(1, 3);

    assertThat(listAnswers())
        .extracting(Message.MemberAnswer::iteration)
        .containsExactly(toIteration(1, 2), toIteration(2, 1));
    assertThat(drops.getCount(DropReason.NOT_GRANTED)).isOne();
  }

  @Test
  void requestsPollsUntilItHasAnsweredAndAgainAfterNewPlans() {
    scheduler.runFor(Duration.ofSeconds(4));
    assertThat(listPollRequests()).hasSize(2);

    pollAgent(1, 1);
    scheduler.runFor(Duration.ofMinutes(2));
    assertThat(listPollRequests()).hasSize(2);

    run.notifyPlans(AGENT);
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(listPollRequests())
        .hasSize(3)
        .allSatisfy(request -> assertThat(request.agents()).containsExactly(AGENT));
  }

  @Test
  void awaitsTheRollCallOfARunWhoseOpeningItHasSeen() {
    run.stop();
    createRun(/* hasSeenOpening= */ true);
    scheduler.runFor(Duration.ofSeconds(59));
    assertThat(listPollRequests()).isEmpty();

    scheduler.runFor(Duration.ofSeconds(2));
    assertThat(listPollRequests()).hasSize(1);
  }

  private List<Message.MemberAnswer> listAnswers() {
    return network.listMessages(RecordingNetwork.REPLICA, Message.MemberAnswer.class);
  }

  private List<Message.PollRequest> listPollRequests() {
    return network.listMessages(RecordingNetwork.REPLICA, Message.PollRequest.class);
  }

  private void pollAgent(int epoch, int sequenceNumber) {
    sendPoll(createGrant(epoch, VALID_SIGNATURE), toIteration(epoch, sequenceNumber), AGENT);
  }

  private void sendPoll(SignedGrant grant, long iteration, int... agents) {
    run.receivePoll(
        new Message.HostPoll(
            new Poll(grant, iteration, IterationKind.ROLL_CALL, 0, false, Optional.empty(), 1, 0),
            List.of(
                new CohortPoll(
                    0,
                    List.of(),
                    new long[0],
                    agents,
                    TokenTable.create(agents.length),
                    ZoneSignal.NONE,
                    Optional.empty(),
                    LookaheadMode.FREE,
                    Optional.empty()))));
    scheduler.runFor(Duration.ZERO);
  }

  private HostedRun createRun(boolean hasSeenOpening) {
    Cryptography cryptography = new FakeCryptography();
    RosterPolicy policy =
        new RosterPolicy(new RosterIndex(SPEC.roster(), 0), SPEC.request().tree());
    RunAuthority authority =
        new RunAuthority(SPEC, Grant.computeCommitment(SEED_SHARE), policy, cryptography);
    return new HostedRun(
        new RunContext(
            policy,
            authority,
            scheduler,
            scheduler::execute,
            cryptography,
            new SplittableRandom(1),
            AgentFaults.NONE,
            drops,
            Set.of()),
        new MemoryHistory(),
        new Uplink(scheduler, network, HOST, false, () -> {}),
        (agent, date) -> List.of(),
        List.of(new AgentIdentity(AGENT, new byte[AgentIdentity.SECRET_BYTES], 1, 10_000, true)),
        agent -> true,
        hasSeenOpening);
  }

  private static SignedGrant createGrant(int epoch, byte[] signature) {
    return new SignedGrant(new Grant(SPEC.key(), epoch, 0, SEED_SHARE, 0, false), signature);
  }

  private static long toIteration(int epoch, int sequenceNumber) {
    return ((long) epoch << Integer.SIZE) + sequenceNumber;
  }
}
