package org.treeplan.testkit.simulation.device;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.UnmaskedReply;

/** Follows role requests, to tell in which role an agent sends a message. */
final class DeviceOutputs implements Observer {

  private record RequestId(long run, long id) {}

  private final CheckedCluster cluster;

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
    if (message instanceof Message.Forwarded forwarded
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
      case JOIN, JOIN_TOKEN -> findReply(message).filter(UnmaskedReply::isUpdate).isPresent();
      case MOVE, MOVE_TOKEN ->
          findReply(message)
              .filter(
                  reply ->
                      !reply.isUpdate()
                          && Arrays.stream(reply.delta()).anyMatch(watts -> watts != 0))
              .isPresent();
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
      case ROOT_ANY_FIELD ->
          isRound
              || findResult(message, RoleResult.SealedRound.class).isPresent()
              || findResult(message, RoleResult.Decision.class).isPresent();
    };
  }

  /** Returns the reply in {@code message}, which is being sent. */
  Optional<UnmaskedReply> findReply(Message message) {
    return cluster
        .getRounds()
        .getReplies()
        .findCurrentReply()
        .filter(unused -> message instanceof Message.MemberAnswer);
  }
}
