package org.treeplan.testkit.simulation.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.testkit.simulation.DeviceFaultTable;
import org.treeplan.testkit.simulation.Observer;

/** A device announces an all-zero run key, to which nothing can be sealed. */
class LowOrderKeyTest {
  private static final byte[] ZERO_KEY = new byte[Keys.KEY_BYTES];

  private final HomeCluster homes = new HomeCluster();
  private final List<Message> messagesWithZeroKey = new ArrayList<>();
  private int faultyAgent = -1;

  /** The first agent that accepts the root's role announces the key there and as a member. */
  @Test
  void deviceIsNamedAndItsKeyReachesNoOtherHome() {
    homes.simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (faultyAgent < 0 && isAcceptance(message)) {
              faultyAgent = DeviceFaultTable.findSender(message).orElseThrow();
              homes
                  .simulation
                  .getDeviceFaults()
                  .damageOutput(faultyAgent, LowOrderKeyTest::clearKey);
            }
            if (Peers.isHost(to) && containsZeroKey(message)) {
              messagesWithZeroKey.add(message);
            }
          }
        });

    assertThat(homes.executeRun().health().faultyAgents()).containsExactly(faultyAgent);
    assertThat(messagesWithZeroKey).isEmpty();
  }

  private static boolean isAcceptance(Message message) {
    return DeviceOutputs.findResult(message, RoleResult.Acceptance.class).isPresent();
  }

  private static Message clearKey(Message message) {
    String path = message instanceof Message.MemberAnswer ? ".member" : ".call.sender";
    return (Message) RecordField.replaceField(message, path + ".publicKey", ZERO_KEY);
  }

  private static boolean containsZeroKey(Message message) {
    return RecordField.listFields(message).stream()
        .anyMatch(
            field ->
                field.path().endsWith(".publicKey")
                    && field.value() instanceof byte[] key
                    && Arrays.equals(key, ZERO_KEY));
  }
}
