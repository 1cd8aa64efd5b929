package org.treeplan.testkit.simulation.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Request;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.device.DeviceFault.Output;

/** One simulated home sends what it must not, from the moment at which it has a role. */
class AuthorityTest {
  private static final int BURST_COUNT = 12;

  private final HomeCluster homes = new HomeCluster();
  private final Simulation simulation = homes.simulation;
  private final MessageSamples samples = new MessageSamples();
  private final DeviceOutputs outputs = new DeviceOutputs(homes.cluster);
  private final Map<Long, Call.RoleRequest> requestsById = new HashMap<>();
  private final Map<Long, Request> injectedRequests = new HashMap<>();
  private final Map<Class<?>, Set<String>> outcomesByCommand = new HashMap<>();
  private int offender = -1;
  private int gateway;
  private int burstCount;

  static List<Output> listRoles() {
    return Arrays.stream(Output.values()).filter(Output::isAnyField).toList();
  }

  static Stream<Arguments> streamRolesAndResults() {
    return listRoles().stream()
        .filter(role -> role != Output.MEMBER_ANY_FIELD)
        .flatMap(
            role ->
                Arrays.stream(RoleResult.class.getPermittedSubclasses())
                    .map(type -> Arguments.of(role, type)));
  }

  @ParameterizedTest
  @MethodSource("listRoles")
  void messagesOutOfRoleAndForOtherAgentsChangeNothing(Output role) {
    observeOffender(role, this::sendEveryMessage);
    sendRemainingBurstsAfterRedraw();

    assertNothingChanged(homes.executeRun());
  }

  @ParameterizedTest
  @MethodSource("streamRolesAndResults")
  void resultsOfAnotherStepDoNotStopTheRun(Output role, Class<? extends RoleResult> type) {
    replaceResponses(role, ".call.result", response -> samples.createAll(type).get(0));

    assertFinalizedWhenDue(homes.executeRun());
  }

  @ParameterizedTest
  @EnumSource(names = {"HOLDER_ANY_FIELD", "COLLECTOR_ANY_FIELD", "ROOT_ANY_FIELD"})
  void accusationsAgainstAllOtherAgentsExcludeNobody(Output role) {
    replaceResponses(
        role,
        ".call.faultyAgents",
        response ->
            IntStream.range(0, HomeCluster.HOME_COUNT)
                .filter(agent -> agent != offender)
                .toArray());

    assertThat(homes.executeRun().health().faultyAgents()).isEmpty();
    assertThat(offender).isNotNegative();
  }

  /** The defect is a gateway that forwards a response as if the asked host had sent it. */
  @Test
  void detectsAResponseWhoseSenderIsNotChecked() {
    observeOffender(Output.HOLDER_ANY_FIELD, this::sendEveryMessage);
    homes.rewriteMessages(
        message ->
            message instanceof Message.Forwarded forwarded
                    && Peers.isHost(forwarded.peer())
                    && forwarded.call() instanceof Call.RoleResponse response
                    && requestsById.containsKey(response.id())
                ? new Message.Forwarded(requestsById.get(response.id()).agent(), response)
                : message);

    assertThatThrownBy(homes::executeRun).hasMessageStartingWith("CONTAINED: healthy agent");
  }

  /** The defect is a replica that executes every command of a host. */
  @Test
  void detectsACommandWhoseSenderIsNotChecked() {
    observeOffender(Output.MEMBER_ANY_FIELD, this::sendEveryMessage);
    homes.rewriteMessages(
        message -> {
          if (message instanceof Message.Forwarded forwarded
              && forwarded.call() instanceof Call.LedgerRequest call
              && call.request() instanceof Command.ClaimEpoch claim) {
            var unused = simulation.getReplicas().get(0).getLedger().execute(claim);
          }
          return message;
        });

    assertThatThrownBy(() -> assertNothingChanged(homes.executeRun()))
        .hasMessageContaining("epoch count");
  }

  private void assertNothingChanged(RunStatus status) {
    assertThat(status.epoch()).as("epoch count").isOne();
    assertThat(burstCount).isEqualTo(BURST_COUNT);
    assertFinalizedWhenDue(status);
    Set<Class<?>> ownCommands = Set.of(Command.StoreBackups.class, Command.StoreFloor.class);
    assertThat(outcomesByCommand.get(Command.StoreFloor.class)).contains("FORBIDDEN");
    outcomesByCommand.keySet().removeAll(ownCommands);
    assertThat(outcomesByCommand.keySet())
        .containsAll(
            samples.createAll(Command.class).stream()
                .filter(command -> !ownCommands.contains(command.getClass()))
                .map(Object::getClass)
                .toList());
    assertThat(outcomesByCommand)
        .allSatisfy(
            (command, outcomes) ->
                assertThat(outcomes).as(command.getName()).containsExactly("FORBIDDEN"));
    assertThat(List.of(DropReason.WRONG_SENDER, DropReason.OUT_OF_TURN))
        .allMatch(reason -> simulation.getDrops().getCount(reason) >= BURST_COUNT);
  }

  private void assertFinalizedWhenDue(RunStatus status) {
    assertThat(offender).isNotNegative();
    assertThat(status.finalizedAtMillis())
        .isGreaterThanOrEqualTo(homes.cluster.getLatestRun().getSpec().getFinalizeAtMillis());
  }

  /** A redraw of the cohorts may end the offender's role before it has sent all bursts. */
  private void sendRemainingBurstsAfterRedraw() {
    simulation.addObserver(
        new Observer() {
          private boolean isRedrawn;

          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            isRedrawn |= message instanceof Message.RelayPoll relay && relay.poll().layout() > 0;
            if (isRedrawn && from == offender && message instanceof Message.MemberAnswer) {
              sendEveryMessage(message);
            }
          }
        });
  }

  /** Follows {@code own} with its repetition and with every other message. */
  private void sendEveryMessage(Message own) {
    boolean hasRounds = !homes.cluster.getLatestRun().getRounds().isEmpty();
    if (burstCount >= (hasRounds ? BURST_COUNT : BURST_COUNT / 2)) {
      return;
    }
    burstCount++;
    List<Message> messages = new ArrayList<>(List.of(own));
    int leader = simulation.getLog().findLeader().orElseThrow().getPeer();
    for (Call.RoleRequest request : requestsById.values()) {
      if (request.agent() != offender) {
        messages.add(
            new Message.Forwarded(
                leader,
                new Call.RoleResponse(
                    request.run(),
                    request.id(),
                    new Party(request.agent(), new byte[Keys.KEY_BYTES]),
                    new RoleResult.Declined(),
                    new int[] {request.agent()})));
      }
    }
    for (Message message : samples.createAll(Message.class)) {
      if (message instanceof Message.Forwarded forwarded) {
        Call call = prepareCall(forwarded.call());
        messages.add(new Message.Forwarded(leader, call));
        messages.add(new Message.Forwarded((offender + 1) % HomeCluster.HOME_COUNT, call));
      } else {
        messages.add(message);
      }
    }
    simulation
        .getEvents()
        .schedule(
            0,
            () ->
                messages.forEach(
                    message -> simulation.getNetwork().injectMessage(offender, gateway, message)));
  }

  /** Gives a call an id that identifies it as injected, and a claim the current epoch. */
  private Call prepareCall(Call call) {
    long id = injectedRequests.size();
    Request request =
        call instanceof Call.LedgerRequest sample ? sample.request() : new Query.GetSpec(0);
    if (request instanceof Command.ClaimEpoch claim) {
      request = new Command.ClaimEpoch(claim.run(), claim.previousEpoch() + 1, offender, 0);
    }
    injectedRequests.put(id, request);
    return call instanceof Call.LedgerRequest
        ? new Call.LedgerRequest(id, request)
        : (Call) RecordField.replaceField(call, ".id", id);
  }

  private void replaceResponses(
      Output role, String path, Function<Call.RoleResponse, Object> createValue) {
    observeOffender(
        role,
        own ->
            simulation
                .getDeviceFaults()
                .damageOutput(
                    offender,
                    message ->
                        DeviceOutputs.findResponse(message)
                            .map(
                                response ->
                                    (Message)
                                        RecordField.replaceField(
                                            message, path, createValue.apply(response)))
                            .orElse(message)));
  }

  /** Makes the first agent in {@code role} the offender, and passes on its output in that role. */
  private void observeOffender(Output role, Consumer<Message> onOutput) {
    simulation.addObserver(outputs);
    simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (Peers.isHost(from)
                && (offender < 0 || from == offender)
                && outputs.matches(role, message)) {
              offender = from;
              gateway = to;
              onOutput.accept(message);
            } else if (from != offender) {
              samples.onSend(from, to, message, bytes);
            }
            if (message instanceof Message.Forwarded forwarded && Peers.isHost(to)) {
              observeCall(to, forwarded.call());
            }
          }

          @Override
          public void onCommit(Command command, Reply reply, byte[] entry) {
            samples.onCommit(command, reply, entry);
          }

          @Override
          public void onDeliver(int from, int to, Message message) {
            if (message instanceof Message.Forwarded forwarded
                && forwarded.call() instanceof Call.RoleResponse response
                && forwarded.peer() == response.sender().agent()) {
              requestsById.remove(response.id());
            }
          }
        });
  }

  private void observeCall(int host, Call call) {
    if (call instanceof Call.RoleRequest request) {
      assertThat(injectedRequests)
          .as("a host's task reaches host %s", host)
          .doesNotContainKey(request.id());
      requestsById.put(request.id(), request);
    } else if (call instanceof Call.LedgerResponse response
        && injectedRequests.get(response.id()) instanceof Command command) {
      outcomesByCommand
          .computeIfAbsent(command.getClass(), unused -> new HashSet<>())
          .add(
              response.reply() instanceof Reply.Refused refused
                  ? refused.reason().name()
                  : response.reply().toString());
    }
  }
}
