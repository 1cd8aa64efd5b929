package org.treeplan.node.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.mqtt.PowerSampler.SlotMean;

class PowerSamplerTest {
  private static final ZoneId ZONE = ZoneId.of("Europe/Amsterdam");
  private static final Instant MIDNIGHT = Instant.parse("2027-01-12T00:00:00+01:00");

  private final PowerSampler sampler =
      new PowerSampler(time -> new DeliveryDay(LocalDate.ofInstant(time, ZONE), ZONE, 900));

  @Test
  void weighsSamplesByTimeAndOmitsPartlyCoveredSlots() {
    sampler.addSample(toInstant(-20), 9000);
    sampler.addSample(toInstant(-10), 300);
    sampler.addSample(toInstant(3), -1200);

    assertThat(sampler.takeMeans(toInstant(14)))
        .containsExactly(new SlotMean(toInstant(-15), 3200));
    assertThat(sampler.takeMeans(toInstant(600))).containsExactly(new SlotMean(toInstant(0), -900));
  }

  @Test
  void aSensorWithoutAValueLeavesAGap() {
    sampler.addSample(toInstant(0), 100);
    sampler.addSample(toInstant(5), Double.NaN);
    sampler.addSample(toInstant(6), 100);
    sampler.addSample(toInstant(20), 100);

    assertThat(sampler.takeMeans(toInstant(30))).containsExactly(new SlotMean(toInstant(15), 100));
  }

  @Test
  void aClockThatIsSetBackCountsNoPeriodTwice() {
    sampler.addSample(toInstant(0), 100);
    sampler.addSample(toInstant(10), 100);
    sampler.addSample(toInstant(5), 400);
    sampler.addSample(toInstant(10), 400);

    assertThat(sampler.takeMeans(toInstant(16))).isEmpty();
  }

  private static Instant toInstant(int minute) {
    return MIDNIGHT.plusSeconds(60L * minute);
  }
}
