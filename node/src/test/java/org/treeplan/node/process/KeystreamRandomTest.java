package org.treeplan.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeystreamRandomTest {
  @Test
  void repeatsNoValueAcrossRefillsOrInstances() {
    LongStream values =
        LongStream.concat(new KeystreamRandom().longs(10_000), new KeystreamRandom().longs(10_000));
    assertThat(values.distinct().count()).isEqualTo(20_000);
  }
}
