package org.treeplan.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.Message;

class CodecTest {
  private static final Codec<Message> CODEC = Codec.of(Message.class);

  record LeakedPlans(PlanSet plans) {}

  record LeakedIdentity(List<AgentIdentity> identities) {}

  @Property(seed = "1", tries = 2000)
  void decodesEveryMessageToAnEqualOne(@ForAll long seed) {
    Message message = RandomValues.createValid(Message.class, new Random(seed));
    assertThat(CODEC.decode(CODEC.encode(message))).usingRecursiveComparison().isEqualTo(message);
  }

  @Test
  void decodesOrRefusesEveryMutatedMessage() {
    Random random = new Random(2);
    int refusalCount = 0;
    for (int trial = 0; trial < 100_000; trial++) {
      byte[] bytes = CODEC.encode(RandomValues.createValid(Message.class, random));
      for (int count = random.nextInt(4); count >= 0; count--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      try {
        assertThat(CODEC.decode(bytes)).isNotNull();
      } catch (MalformedDataException e) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(50_000, 99_000);
  }

  @Property(seed = "3", tries = 300)
  void refusesTruncatedAndExtendedMessages(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] bytes = CODEC.encode(RandomValues.createValid(Message.class, random));
    for (int length : new int[] {random.nextInt(bytes.length), bytes.length + 1}) {
      assertThatThrownBy(() -> CODEC.decode(Arrays.copyOf(bytes, length)))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void refusesHugeCountWithoutAllocating() {
    byte[] count = Codec.of(Integer.class).encode(Integer.MAX_VALUE - 1);
    assertThatThrownBy(() -> Codec.of(long[].class).decode(count))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void hasNoEncodingForPlansOrSecrets() {
    assertThatThrownBy(() -> Codec.of(LeakedPlans.class))
        .hasMessageContaining("PlanSet has no wire encoding");
    assertThatThrownBy(() -> Codec.of(LeakedIdentity.class))
        .hasMessageContaining("AgentIdentity has no wire encoding");
  }
}
