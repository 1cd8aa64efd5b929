package org.treeplan.node.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.protocol.runtime.RefusedException;

class AgentFaultInjectorTest {
  private long nowNanos;
  private final AgentFaultInjector injector =
      new AgentFaultInjector(Map.of("a", 0, "b", 1, "c", 2), () -> nowNanos);

  @Test
  void appliesExplicitFaultsUntilTheyAreReplaced() {
    putFaults("{'offline':['a'], 'paused_ms':{'b':5}, 'delayed_ms':{'c':7}}");
    nowNanos = 2_000_000;
    assertThat(getDelays(4)).containsExactly(AgentFaults.OFFLINE, 3_000_000, 7_000_000, 0);
    nowNanos = 9_000_000;
    assertThat(getDelays(4)).containsExactly(AgentFaults.OFFLINE, 0, 7_000_000, 0);
    putFaults("{}");
    assertThat(getDelays(4)).containsOnly(0);
  }

  @Test
  void delaysAChangingFractionOfAgents() {
    putFaults("{'random_delay':{'fraction':0.01, 'min_ms':200, 'max_ms':5000, 'seed':1}}");
    long[] before = getDelays(40_000);
    assertThat(getDelays(40_000)).isEqualTo(before);
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    long[] after = getDelays(40_000);
    for (long[] delays : List.of(before, after)) {
      assertThat(Arrays.stream(delays).filter(delay -> delay != 0))
          .hasSizeBetween(330, 470)
          .allMatch(delay -> delay >= 200_000_000 && delay <= 5_000_000_000L);
    }
    assertThat(IntStream.range(0, 40_000).filter(agent -> before[agent] > 0 && after[agent] > 0))
        .hasSizeLessThan(20);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{'offline':['b','x']} | agent 'x'",
        "{'delayed_ms':{'b':-1}} | delayed_ms is -1",
        "{'paused_ms':{'b':null}} | paused_ms",
        "{'random_delay':{'fraction':2}} | fraction is 2",
        "{'random_delay':{'min_ms':2,'max_ms':1}} | min_ms is 2"
      })
  void refusesBadInputAndKeepsThePreviousFaults(String json, String expectedMessage) {
    putFaults("{'offline':['a']}");
    assertThatThrownBy(() -> putFaults(json))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(getDelays(2)).containsExactly(AgentFaults.OFFLINE, 0);
  }

  private void putFaults(String json) {
    injector.replaceFaults(
        Json.parse(
            json.replace('\'', '"').getBytes(StandardCharsets.UTF_8),
            AgentFaultInjector.Request.class));
  }

  private long[] getDelays(int agentCount) {
    return IntStream.range(0, agentCount).mapToLong(injector::getDelayNanos).toArray();
  }
}
