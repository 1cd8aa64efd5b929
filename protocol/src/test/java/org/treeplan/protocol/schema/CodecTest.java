package org.treeplan.protocol.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.protocol.message.Message;

class CodecTest {
  private static final Codec<Message> CODEC = Codec.of(Message.class);
  private static final Codec<Masked> REPLY =
      Codec.of(Masked.class, Schema.readResource("test.binpb"));
  private static final HexFormat HEX = HexFormat.ofDelimiter(" ");

  record Numbers(List<Integer> list, int[] array) {}

  record Masked(long[] words, byte[] nonce) {}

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

  @Test
  void encodesARecurringMulticastComponentLikeANewOne() {
    Random random = new Random(4);
    var first = RandomValues.createValid(Message.HostPoll.class, random);
    var second = RandomValues.createValid(Message.HostPoll.class, random);
    var mixed = new Message.HostPoll(first.poll(), second.cohorts());
    for (Message message : List.of(first, first, mixed, second, mixed, mixed)) {
      assertThat(CODEC.decode(CODEC.encode(message))).usingRecursiveComparison().isEqualTo(message);
    }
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

  @ParameterizedTest
  @CsvSource({
    "0a f8 ff ff ff 07, ended unexpectedly",
    "12 f8 ff ff ff 07, ended unexpectedly",
    "12 ff ff ff ff 0f, negative size",
    "0a 01 00, expected a multiple of 8",
    "10 01, field 2 has wire type 0",
    "12 00 12 00, occurs more than once"
  })
  void refusesMalformedFields(String hex, String expectedMessage) {
    assertThatThrownBy(() -> REPLY.decode(HEX.parseHex(hex)))
        .isExactlyInstanceOf(MalformedDataException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesDeeplyNestedUnknownGroups() {
    byte[] startGroupTags = new byte[1 << 20];
    Arrays.fill(startGroupTags, (byte) 0x7b);
    assertThatThrownBy(() -> REPLY.decode(startGroupTags))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void readsUnpackedAndSplitNumbersAndWritesThemPacked() {
    Codec<Numbers> codec = Codec.of(Numbers.class, Schema.readResource("test.binpb"));
    Numbers numbers =
        codec.decode(HEX.parseHex("a5 01 07 00 00 00 08 01 a2 01 04 08 00 00 00 0a 02 00 04"));
    assertThat(numbers.list()).containsExactly(-1, 0, 2);
    assertThat(numbers.array()).containsExactly(7, 8);
    assertThat(HEX.formatHex(codec.encode(numbers)))
        .isEqualTo("0a 03 01 00 04 a2 01 08 07 00 00 00 08 00 00 00");
  }

  @Test
  void writesTheSameBytesToAReusedWriter() {
    Random random = new Random(4);
    WireWriter writer = new WireWriter();
    for (int trial = 0; trial < 1000; trial++) {
      Message message = RandomValues.createValid(Message.class, random);
      CODEC.write(writer, message);
      assertThat(Arrays.copyOf(writer.getArray(), writer.getLength()))
          .isEqualTo(CODEC.encode(message));
    }
  }
}
