package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.privacy.Part;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.Token;
import org.treeplan.testkit.simulation.Mutation;
import org.treeplan.testkit.simulation.SimulatedCryptography;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation;
import org.treeplan.testkit.simulation.device.RecordField;

/** Injects one privacy defect at a time into a mixed roster, which the audit must report. */
class PrivacyMutationTest {
  private AuditedCluster audited = new AuditedCluster(AuditedCluster.RosterKind.MIXED, 200);

  /** In a dry run a member's plaintext is zero, so these words are what zero masks produce. */
  @Test
  void detectsZeroMasks() {
    assertDetected("has zero masks", rewriteWords((answer, words) -> Arrays.fill(words, 0)));
  }

  @Test
  void detectsRepeatedNonce() {
    Map<Integer, Token> firstTokens = new HashMap<>();
    assertDetected(
        "repeats a nonce",
        rewriteReplies(
            (answer, reply) ->
                new MaskedReply(
                    reply.basis(),
                    reply.words(),
                    firstTokens.computeIfAbsent(answer.member().agent(), unused -> reply.token()),
                    reply.maskResiduals(),
                    reply.hiddenCounts())));
  }

  @Test
  void detectsMaskThatIgnoresItsNonce() {
    Map<Integer, long[]> firstWords = new HashMap<>();
    assertDetected(
        "repeats a mask",
        rewriteReplies(
            (answer, reply) ->
                new MaskedReply(
                    reply.basis(),
                    firstWords.computeIfAbsent(answer.member().agent(), unused -> reply.words()),
                    reply.token(),
                    reply.maskResiduals(),
                    reply.hiddenCounts())));
  }

  @Test
  void detectsUnmaskedMoverFlag() {
    assertDetected(
        "is not uniform",
        rewriteWords((answer, words) -> words[words.length - 1 - ReplyLayout.HIDDEN_WIDTH] = 0));
  }

  @Test
  void detectsUnblindedChecksum() {
    assertDetected(
        "blinding value",
        rewriteReplies(
            (answer, reply) -> {
              if (!answer.status().canUpdate() || reply.token().ciphertext() == 0) {
                return reply;
              }
              PlanSet plans =
                  audited.simulation.getPopulation().generatePlans(answer.member().agent(), 0);
              long[] aggregate = new long[Aggregate.getWidth(plans.getSlotCount())];
              plans.addTo(aggregate, plans.getDefaultIndex(), 1);
              return new MaskedReply(
                  reply.basis(),
                  reply.words(),
                  reply.token().withBlindedChecksum(LinearChecksum.compute(aggregate)),
                  reply.maskResiduals(),
                  reply.hiddenCounts());
            }));
  }

  @Test
  void detectsOpeningWithTooFewMovers() {
    scheduleInflexiblePlans();
    assertDetected(
        "can open a sum of",
        addMoverFlags(agent -> agent >= audited.simulation.getShape().getStandInCount() + 10));
  }

  @Test
  void detectsStandInsThatCountAsMovers() {
    scheduleInflexiblePlans();
    assertDetected(
        "the operator can open a sum of",
        addMoverFlags(agent -> agent < audited.simulation.getShape().getStandInCount()));
  }

  @Test
  void detectsHolderKeyOfTheOperator() {
    assertDetected(
        "three other parties than the operator",
        rewritePolls(
            message ->
                new Message.HostPoll(
                    message.poll(),
                    message.cohorts().stream()
                        .map(
                            cohort ->
                                new CohortPoll(
                                    cohort.cohort(),
                                    cohort.holders().stream()
                                        .map(PrivacyMutationTest::substituteKey)
                                        .toList(),
                                    cohort.feedback(),
                                    cohort.agents(),
                                    cohort.tokens(),
                                    cohort.zoneSignal(),
                                    cohort.committed(),
                                    cohort.lookaheadMode(),
                                    cohort.seen()))
                        .toList())));
  }

  @Test
  void detectsMasksSealedToTheOperator() {
    assertDetected(
        "the operator can read masks",
        rewriteTasks(
            RoleTask.ReleaseMasks.class,
            task ->
                new RoleTask.ReleaseMasks(
                    task.scope(),
                    task.release(),
                    task.maskedCount(),
                    task.countMasks(),
                    task.maskedHiddenCounts(),
                    task.parts(),
                    task.recipientCohort(),
                    substituteKey(task.recipient()),
                    task.collectorCohort(),
                    task.collector())));
  }

  @Test
  void detectsReportSealedToTheOperator() {
    // The root opens the few pools of a smaller roster itself.
    audited = new AuditedCluster(AuditedCluster.RosterKind.MIXED, 600);
    assertDetected(
        "the operator can read a proposal",
        rewriteTasks(
            RoleTask.Collect.class,
            task ->
                new RoleTask.Collect(
                    task.scope(),
                    task.kind(),
                    task.signal(),
                    task.pools(),
                    task.reports(),
                    task.checksums(),
                    task.parent().map(PrivacyMutationTest::substituteKey))));
  }

  @Test
  void detectsConstantPadSeed() {
    assertDetected(
        "two pads have one seed",
        rewriteResults(
            RoleResult.SealedOutput.class,
            output ->
                (RoleResult)
                    RecordField.replaceField(
                        output,
                        ".ciphertext",
                        SimulatedCryptography.rewriteContent(
                            output.ciphertext(),
                            content ->
                                content instanceof SealedContent.Pad
                                    ? SealedContent.Pad.create(
                                        new SplittableRandom(1),
                                        output.remainder().orElseThrow().words().length)
                                    : content))));
  }

  @Test
  void detectsTotalSealedToADeputy() {
    assertDetected(
        "a deputy can read",
        rewriteResults(
            RoleResult.SealedRound.class,
            deposit -> {
              var total = new SealedContent.Report(List.of(), unmaskRound(deposit).total(), 0);
              return new RoleResult.SealedRound(
                  deposit.maskedRound(),
                  deposit.masks().stream()
                      .map(
                          mask ->
                              new Sealed(
                                  mask.sender(),
                                  mask.cohort(),
                                  SimulatedCryptography.rewriteContent(
                                      mask.ciphertext(), unused -> total)))
                      .toList());
            }));
  }

  @Test
  void detectsUnmaskedDeposit() {
    assertDetected(
        "a deposited total before its record",
        rewriteResults(
            RoleResult.SealedRound.class,
            deposit -> new RoleResult.SealedRound(unmaskRound(deposit), deposit.masks())));
  }

  @Test
  void detectsDeputyKeyOfTheOperator() {
    assertDetected(
        "the mask of a deposit",
        rewriteTasks(
            RoleTask.SealRound.class,
            task ->
                new RoleTask.SealRound(
                    task.number(),
                    task.scope(),
                    task.deputies().stream().map(PrivacyMutationTest::substituteKey).toList())));
  }

  @Test
  void detectsDepositThatIsRevealedBeforeItsRecord() {
    assertDetected(
        "whose tokens the ledger lacks",
        rewriteTasks(
            RoleTask.VerifyDeposit.class,
            task -> new RoleTask.RevealDeposit(task.id(), task.mask())));
  }

  private static RoundProposal unmaskRound(RoleResult.SealedRound deposit) {
    var content =
        (SealedContent.DepositedMask)
            SimulatedCryptography.decodeContent(deposit.masks().get(0).ciphertext());
    return content.mask().unmaskRound(deposit.maskedRound());
  }

  private static <T extends RoleResult> UnaryOperator<Message> rewriteResults(
      Class<T> type, Function<T, RoleResult> rewrite) {
    return message ->
        message instanceof Message.Forwarded forwarded
                && forwarded.call() instanceof Call.RoleResponse response
                && type.isInstance(response.result())
            ? new Message.Forwarded(
                forwarded.peer(),
                new Call.RoleResponse(
                    response.run(),
                    response.id(),
                    response.sender(),
                    rewrite.apply(type.cast(response.result())),
                    response.faultyAgents()))
            : message;
  }

  /** Leaves only the stand-ins and ten enrolled homes a choice. */
  private void scheduleInflexiblePlans() {
    Simulation simulation = audited.simulation;
    simulation
        .getEvents()
        .schedule(
            0,
            () ->
                IntStream.rangeClosed(
                        simulation.getShape().getStandInCount() + 10, audited.lastAgent)
                    .forEach(
                        agent ->
                            simulation.submitPlans(
                                agent,
                                audited.request.date(),
                                new PlanSet(
                                    new int[][] {
                                      simulation.getPopulation().generatePlans(agent, 0).getWatts(0)
                                    },
                                    new long[1],
                                    0))));
  }

  private static Party substituteKey(Party party) {
    return new Party(party.agent(), new byte[Keys.KEY_BYTES]);
  }

  private static UnaryOperator<Message> addMoverFlags(IntPredicate isAffected) {
    return rewriteWords(
        (answer, words) -> {
          if (answer.status() == MemberStatus.ACTIVE && isAffected.test(answer.member().agent())) {

            long[] extraMover = new long[words.length];
            ReplyLayout.complete(
                extraMover,
                0,
                new long[0],
                new Change(Change.getBit(Part.LOAD), Change.getBit(Part.LOAD), false),
                AuditedCluster.MIN_MOVERS);
            // The reply is already counted as a move.
            long[] nonMover = new long[words.length];
            ReplyLayout.complete(nonMover, 0, new long[0], Change.NONE, AuditedCluster.MIN_MOVERS);
            Arrays.setAll(words, word -> words[word] + extraMover[word] - nonMover[word]);
          }
        });
  }

  private static <T extends RoleTask> UnaryOperator<Message> rewriteTasks(
      Class<T> type, Function<T, RoleTask> rewrite) {
    return message ->
        message instanceof Message.Forwarded forwarded
                && forwarded.call() instanceof Call.RoleRequest request
                && type.isInstance(request.task())
            ? new Message.Forwarded(
                forwarded.peer(),
                new Call.RoleRequest(
                    request.run(),
                    request.id(),
                    request.agent(),
                    request.grant(),
                    request.keyId(),
                    rewrite.apply(type.cast(request.task()))))
            : message;
  }

  private static UnaryOperator<Message> rewritePolls(UnaryOperator<Message.HostPoll> rewrite) {
    return message -> message instanceof Message.HostPoll poll ? rewrite.apply(poll) : message;
  }

  private static UnaryOperator<Message> rewriteWords(
      BiConsumer<Message.MemberAnswer, long[]> rewrite) {
    return rewriteReplies(
        (answer, reply) -> {
          rewrite.accept(answer, reply.words());
          return reply;
        });
  }

  private static UnaryOperator<Message> rewriteReplies(
      BiFunction<Message.MemberAnswer, MaskedReply, MaskedReply> rewrite) {
    return message ->
        message instanceof Message.MemberAnswer answer
            ? new Message.MemberAnswer(
                answer.run(),
                answer.iteration(),
                answer.member(),
                answer.status(),
                answer.reply().map(reply -> rewrite.apply(answer, reply)),
                answer.hasLongPlans(),
                answer.update(),
                answer.seenCount(),
                answer.deviation())
            : message;
  }

  private void assertDetected(String expectedMessage, Function<Message, Message> rewrite) {
    // A home without plans keeps the run from starting before its dry runs.
    audited.submitPlansExcept(1);
    audited.simulation.setMutation(
        new Mutation() {
          @Override
          public Message rewriteMessage(Message message) {
            return rewrite.apply(message);
          }
        });
    assertThatThrownBy(audited::executeRuns)
        .isInstanceOf(Violation.class)
        .hasMessageStartingWith("PRIVATE")
        .hasMessageContaining(expectedMessage);
  }
}
