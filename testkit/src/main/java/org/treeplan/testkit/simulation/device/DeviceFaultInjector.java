package org.treeplan.testkit.simulation.device;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.testkit.simulation.DeviceFaultTable;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.SimulatedCryptography;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;
import org.treeplan.testkit.simulation.device.DeviceFault.Defect;
import org.treeplan.testkit.simulation.device.DeviceFault.Output;

/**
 * Gives each scheduled {@link DeviceFault} to a healthy agent that has the role which it concerns.
 */
public final class DeviceFaultInjector implements Observer {
  private static final Codec<Message> CODEC = Codec.of(Message.class);
  private static final long DELTA_FACTOR = 1_000;

  /** Two agents must accuse a role, and a message can miss its step. */
  private static final int MESSAGES_UNTIL_NAMED = 4;

  private static final class Pending {
    final DeviceFault fault;
    int remainingCount;

    Pending(DeviceFault fault, int ordinal) {
      this.fault = fault;
      remainingCount = ordinal;
    }
  }

  private final CheckedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final boolean expectsNaming;
  private final Corruptor corruptor;
  private final DeviceOutputs outputs;
  private final Map<Integer, Integer> damagedMessageCounts = new HashMap<>();
  private final List<Pending> pendingFaults = new ArrayList<>();

  private DeviceFaultInjector(
      CheckedCluster cluster, RandomGenerator random, boolean expectsNaming) {
    this.cluster = cluster;
    this.random = random;
    this.expectsNaming = expectsNaming;
    simulation = cluster.getSimulation();
    corruptor = new Corruptor(random);
    outputs = new DeviceOutputs(cluster);
  }

  /**
   * Attaches an injector to {@code cluster}, whose machines must not be started yet.
   *
   * @param expectsNaming whether each device must be named. Other faults can destroy the evidence
   */
  public static DeviceFaultInjector attachTo(
      CheckedCluster cluster, RandomGenerator random, boolean expectsNaming) {
    DeviceFaultInjector injector = new DeviceFaultInjector(cluster, random, expectsNaming);
    cluster.getSimulation().addObserver(injector.outputs);
    cluster.getSimulation().addObserver(injector);
    return injector;
  }

  /**
   * Schedules {@code fault} for the sender of its output number {@code ordinal}, counted from 1.
   */
  public void addFault(DeviceFault fault, int ordinal) {
    if (fault.defect() == Defect.WRONG_SECRET) {
      int agent = random.nextInt(simulation.getShape().agentCount());
      simulation.getDeviceFaults().replaceSecret(agent);
      simulation.getEvents().schedule(0, () -> reportFault(fault, agent));
      expectNamed(fault, agent);
    } else {
      pendingFaults.add(new Pending(fault, ordinal));
    }
  }

  /** Gives the faults that still await {@code output} to the next sender of {@code substitute}. */
  public void replaceOutput(Output output, Output substitute) {
    pendingFaults.replaceAll(
        pending ->
            pending.fault.output() == output
                ? new Pending(new DeviceFault(pending.fault.defect(), substitute), 1)
                : pending);
  }

  /** Returns the scheduled faults that no device has got. */
  public List<DeviceFault> listPendingFaults() {
    return pendingFaults.stream().map(pending -> pending.fault).toList();
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    int agent = DeviceFaultTable.findSender(message).orElse(-1);
    if (!Peers.isHost(from) || agent < 0 || simulation.getDeviceFaults().isFaulty(agent)) {
      return;
    }
    for (int index = 0; index < pendingFaults.size(); index++) {
      Pending pending = pendingFaults.get(index);
      if (outputs.matches(pending.fault.output(), message) && --pending.remainingCount == 0) {
        startFault(pendingFaults.remove(index).fault, agent, message);
        return;
      }
    }
  }

  private void startFault(DeviceFault fault, int agent, Message first) {
    if (fault.defect() == Defect.WRONG_RUN_KEY) {
      simulation.getDeviceFaults().markFaulty(agent);
      simulation
          .getCryptography()
          .damagePrivateKey(
              first instanceof Message.MemberAnswer answer
                  ? answer.member().publicKey()
                  : DeviceOutputs.findResponse(first).orElseThrow().sender().publicKey());
      expectNamed(fault, agent);
    } else {
      simulation
          .getDeviceFaults()
          .damageOutput(
              agent,
              message -> {
                Message damaged =
                    outputs.matches(fault.output(), message)
                        ? damageMessage(fault, message)
                        : message;
                if (!fault.output().isAnyField()
                    && !Arrays.equals(CODEC.encode(damaged), CODEC.encode(message))
                    && (!needsSecondAccuser(fault, message)
                        || damagedMessageCounts.merge(agent, 1, Integer::sum)
                            >= MESSAGES_UNTIL_NAMED)) {
                  expectNamed(fault, agent);
                }
                return damaged;
              });
    }
    reportFault(fault, agent);
  }

  private static boolean needsSecondAccuser(DeviceFault fault, Message message) {
    return fault.output() == Output.HOLDER_RESIDUAL
        || DeviceOutputs.findResult(message, RoleResult.SealedOutput.class).isPresent();
  }

  private Message damageMessage(DeviceFault fault, Message message) {
    Output output = fault.output();
    if (output == Output.HOLDER_RESIDUAL) {
      var check =
          (RoleResult.ListChecked)
              damageFields(fault, DeviceOutputs.findResponse(message).orElseThrow().result());
      return (Message)
          RecordField.replaceField(
              message,
              ".call.result",
              new RoleResult.ListChecked(
                  check.countMask(),
                  check.residuals(),
                  check.countMask() + Arrays.stream(check.residuals()).sum()));
    }
    Optional<RoleResult.SealedOutput> result =
        DeviceOutputs.findResult(message, RoleResult.SealedOutput.class);
    boolean isBeforeSealing =
        (output == Output.HOLDER_MASKS
                && (result.flatMap(RoleResult.SealedOutput::remainder).isEmpty()
                    || random.nextBoolean()))
            || output == Output.COLLECTOR_REPORT
            || (output.isAnyField() && random.nextBoolean());
    if (result.isEmpty() || !isBeforeSealing) {
      return (Message) damageFields(fault, message);
    }
    return (Message)
        RecordField.replaceField(
            message,
            ".call.result.ciphertext",
            SimulatedCryptography.rewriteContent(
                result.get().ciphertext(),
                content -> (SealedContent) damageFields(fault, content)));
  }

  private Object damageFields(DeviceFault fault, Object value) {
    return switch (fault.defect()) {
      case FLIPPED_BIT -> corruptor.flipBit(value, fault.output().paths);
      case WRONG_LENGTH -> corruptor.changeLength(value, fault.output().paths);
      case SCALED_DELTA -> scaleDelta(value);
      case WRONG_SECRET, WRONG_RUN_KEY -> value;
    };
  }

  private Object scaleDelta(Object value) {
    if (value instanceof Message.MemberAnswer answer) {
      return RecordField.replaceField(
          answer,
          ".reply.words",
          addExcess(
              answer.reply().orElseThrow().words(),
              Arrays.stream(outputs.findReply(answer).orElseThrow().delta())
                  .asLongStream()
                  .toArray()));
    } else if (value instanceof SealedContent.Report report) {
      return RecordField.replaceField(
          report,
          ".proposals",
          report.proposals().stream()
              .map(
                  proposal ->
                      new SealedContent.Proposal(
                          addExcess(
                              proposal.words(),
                              Aggregate.getWatts(ReplyLayout.getAggregate(proposal.words()))),
                          proposal.pools()))
              .toList());
    }
    Call.RoleResponse response = DeviceOutputs.findResponse((Message) value).orElseThrow();
    long[] total = ((RoleResult.RevealedRound) response.result()).round().total();
    RunTruth run = cluster.getRounds().getRun(response.run());
    long[] delta = Aggregate.getWatts(total);
    if (!run.getRounds().isEmpty()) {
      Arrays.setAll(delta, slot -> delta[slot] - run.getLatestRound().total()[slot]);
    }
    return RecordField.replaceField(value, ".call.result.round.total", addExcess(total, delta));
  }

  /** Returns {@code words}, which contain {@code delta} once, with the scaled delta instead. */
  private static long[] addExcess(long[] words, long[] delta) {
    long[] scaled = words.clone();
    IntStream.range(0, delta.length)
        .forEach(slot -> scaled[slot] += (DELTA_FACTOR - 1) * delta[slot]);
    return scaled;
  }

  private void expectNamed(DeviceFault fault, int agent) {
    if (expectsNaming) {
      cluster.getContainment().expectNamed(agent, fault.toString());
    }
  }

  private void reportFault(DeviceFault fault, int agent) {
    simulation.notifyObservers(observer -> observer.onFault(fault + " (agent " + agent + ")"));
  }
}
