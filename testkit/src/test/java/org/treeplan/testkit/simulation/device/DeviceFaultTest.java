package org.treeplan.testkit.simulation.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.testkit.simulation.device.DeviceFault.Defect;
import org.treeplan.testkit.simulation.device.DeviceFault.Output;
import org.treeplan.testkit.simulation.scenario.Scenario;

class DeviceFaultTest {
  private final HomeCluster homes = new HomeCluster();

  static List<DeviceFault> listFaults() {
    return DeviceFault.ALL;
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void deviceIsNamedAndTheOthersFinish(DeviceFault fault) {
    addFault(fault);

    int[] namedAgents = homes.executeRun().health().faultyAgents();

    int[] faultyAgents =
        IntStream.range(0, HomeCluster.HOME_COUNT)
            .filter(homes.simulation.getDeviceFaults()::isFaulty)
            .toArray();
    assertThat(faultyAgents).hasSize(1);
    if (!fault.output().isAnyField()) {
      assertThat(namedAgents).isEqualTo(faultyAgents);
      DropCounter drops = homes.simulation.getDrops();
      assertThat(drops.getCount(DropReason.CHECKSUM) + drops.getCount(DropReason.MALFORMED))
          .isPositive();
    }
  }

  @Test
  void detectsThatAHealthyHomeIsNamed() {
    reportFaultyAgents(7);

    assertThatThrownBy(homes::executeRun)
        .hasMessage("CONTAINED: healthy agent 7 is named as faulty");
  }

  @Test
  void detectsThatAFaultyDeviceIsNotNamed() {
    addFault(new DeviceFault(Defect.FLIPPED_BIT, Output.JOIN));
    reportFaultyAgents();

    assertThatThrownBy(homes::executeRun)
        .hasMessageContaining("is not named despite FLIPPED_BIT in JOIN");
  }

  /** The defect is a member that derives its checksum from the damaged delta. */
  @Test
  void detectsAChecksumThatMissesTheDamage() {
    homes
        .simulation
        .getDeviceFaults()
        .damageOutput(
            0,
            message -> {
              if (!(message instanceof Message.MemberAnswer answer) || answer.reply().isEmpty()) {
                return message;
              }
              long[] words = answer.reply().orElseThrow().words();
              long[] error = new long[words.length];
              error[0] = 1;
              ReplyLayout.completeUpdate(
                  error, -LinearChecksum.compute(new long[] {1}), Change.NONE);
              return (Message)
                  RecordField.replaceField(
                      answer, ".reply.words", Aggregate.sum(List.of(words, error)));
            });

    assertThatThrownBy(new Scenario(homes.cluster, 0)::executeWithoutAudit)
        .hasMessageStartingWith("EXACT: round 0");
  }

  private void addFault(DeviceFault fault) {
    DeviceFaultInjector.attachTo(homes.cluster, new SplittableRandom(1), true).addFault(fault, 1);
  }

  private void reportFaultyAgents(int... agents) {
    homes.rewriteMessages(
        message ->
            message instanceof Message.Heartbeat
                ? (Message) RecordField.replaceField(message, ".health.faultyAgents", agents)
                : message);
  }
}
