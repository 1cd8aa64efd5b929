package org.treeplan.testkit.simulation.device;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.treeplan.protocol.admission.Offer;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.token.Token;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;

/** Follows polls and role requests, to tell in which role an agent sends a message. */
final class DeviceOutputs implements Observer {
  private record PollId(long run, long iteration) {}

  private record RequestId(long run, long id) {}

  private final CheckedCluster cluster;
  private final Map<PollId, Map<Integer, Token>> polledTokens = new HashMap<>();
  private final Set<RequestId> collectRequests = new HashSet<>();

  DeviceOutputs(CheckedCluster cluster) {
    this.cluster = cluster;
  }

  static <T extends RoleResult> Optional<T> findResult(Message message, Class<T> type) {
    return findResponse(message)
        .map(Call.RoleResponse::result)
        .filter(type::isInstance)
        .map(type::cast);
  }

  static Optional<Call.RoleResponse> findResponse(Message message) {
    return message instanceof Message.Forwarded forwarded
            && forwarded.call() instanceof Call.RoleResponse response
        ? Optional.of(response)
        : Optional.empty();
  }

  @Override
  public void onDeliver(int from, int to, Message message) {
    if (message instanceof Message.HostPoll poll && poll.poll().kind() != IterationKind.DRY_RUN) {
      for (CohortPoll cohort : poll.cohorts()) {
        for (int row = 0; row < cohort.agents().length; row++) {
          polledTokens
              .computeIfAbsent(
                  new PollId(poll.poll().getRun(), poll.poll().iteration()),
                  unused -> new HashMap<>())
              .put(cohort.agents()[row], cohort.tokens().get(row));
        }
      }
    } else if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.RoleRequest request
        && request.task() instanceof RoleTask.Collect) {
      collectRequests.add(new RequestId(request.run(), request.id()));
    }
  }

  /** Returns whether {@code message}, which a host sends, is an {@code output}. */
  boolean matches(DeviceFault.Output output, Message message) {
    boolean isSealed = findResult(message, RoleResult.SealedOutput.class).isPresent();
    boolean isReport =
        isSealed
            && findResponse(message)
                .filter(
                    response ->
                        collectRequests.contains(new RequestId(response.run(), response.id())))
                .isPresent();
    boolean isRound = findResult(message, RoleResult.RevealedRound.class).isPresent();
    return switch (output) {
      case JOIN, JOIN_TOKEN -> message instanceof Message.MemberAnswer answer && hasOffset(answer);
      case MOVE, MOVE_TOKEN ->
          hasChange(message, MemberStatus.ACTIVE) && !hasOffset((Message.MemberAnswer) message);
      case MEMBER_ANY_FIELD -> message instanceof Message.MemberAnswer;
      case HOLDER_CHECK, HOLDER_RESIDUAL ->
          findResult(message, RoleResult.ListChecked.class).isPresent();
      case HOLDER_MASKS, HOLDER_CIPHERTEXT -> isSealed && !isReport;
      case HOLDER_ANY_FIELD ->
          (isSealed && !isReport) || matches(DeviceFault.Output.HOLDER_CHECK, message);
      case COLLECTOR_REPORT, COLLECTOR_CIPHERTEXT, COLLECTOR_ANY_FIELD -> isReport;
      case ROOT_JOINS, ROOT_ROUND ->
          isRound
              && cluster
                      .getRounds()
                      .getRun(findResponse(message).orElseThrow().run())
                      .getRounds()
                      .isEmpty()
                  == (output == DeviceFault.Output.ROOT_JOINS);
      case ROOT_ANY_FIELD -> isRound || findResult(message, RoleResult.Decision.class).isPresent();
    };
  }

  /** Returns the watts per slot that the reply in {@code answer} adds to the total. */
  long[] computeDelta(Message.MemberAnswer answer) {
    int agent = answer.member().agent();
    RunTruth run = cluster.getRounds().getRun(answer.run());
    long[] delta = new long[run.getRequest().getSlotCount()];
    Token polled =
        polledTokens
            .getOrDefault(new PollId(answer.run(), answer.iteration()), Map.of())
            .get(agent);
    if (polled != null && answer.reply().isPresent()) {
      int[] next = run.resolveToken(agent, answer.reply().get().token()).watts();
      int[] previous =
          polled.isJoined() ? run.resolveToken(agent, polled).watts() : new int[delta.length];
      Arrays.setAll(delta, slot -> (long) next[slot] - previous[slot]);
    }
    return delta;
  }

  private static boolean hasOffset(Message.MemberAnswer answer) {
    return answer.offer().filter(Offer::isReplied).isPresent();
  }

  private boolean hasChange(Message message, MemberStatus status) {
    return message instanceof Message.MemberAnswer answer
        && answer.status() == status
        && Arrays.stream(computeDelta(answer)).anyMatch(watts -> watts != 0);
  }
}
