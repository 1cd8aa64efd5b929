package org.treeplan.node.ocpp;

import static org.assertj.core.api.Assertions.assertThat;

import eu.chargetime.ocpp.model.core.ChargingSchedule;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.devices.Dispatch;

class ChargePlanTest {
  private static final Instant NOW = Instant.parse("2027-01-12T18:10:00Z");
  private static final Dispatch RUNNING = createDispatch(-1, 1, 1000);
  private static final Dispatch ADJACENT = createDispatch(1, 2, 5000);
  private static final Dispatch TOMORROW = createDispatch(23, 25, 3680);
  private static final ChargePlan PLAN =
      ChargePlan.create(NOW, List.of(RUNNING, ADJACENT, TOMORROW));

  @Test
  void roundsCurrentsUpAndExpiresAfterTheLastCharge() {
    ChargingSchedule schedule = PLAN.toProfile(createCharger(1), false).getChargingSchedule();

    assertThat(schedule.getChargingSchedulePeriod())
        .extracting(period -> period.getStartPeriod() + " s: " + period.getLimit())
        .containsExactly(
            "0 s: 6.0", "4200 s: 21.8", "7800 s: 0.0", "83400 s: 16.0", "90600 s: 0.0");
    assertThat(schedule.getDuration()).isEqualTo(90_601);
  }

  @Test
  void aChargerWithoutPhasesGetsWatts() {
    assertThat(
            PLAN.toProfile(createCharger(null), false)
                .getChargingSchedule()
                .getChargingSchedulePeriod())
        .extracting(period -> period.getLimit())
        .containsExactly(1000.0, 5000.0, 0.0, 3680.0, 0.0);
  }

  @Test
  void isRenewedOnlyForAChangeOrBeforeItExpires() {
    Instant later = NOW.plus(Duration.ofHours(3));

    assertThat(PLAN.isCurrent(later, List.of(TOMORROW))).isTrue();
    assertThat(PLAN.isCurrent(later, List.of(createDispatch(22, 24, 3680)))).isFalse();
    assertThat(PLAN.isCurrent(NOW.plus(Duration.ofHours(6)), List.of(TOMORROW))).isFalse();
  }

  private static OcppConfig.Charger createCharger(Integer phases) {
    return new OcppConfig.Charger("CP", "0123456789abcdef", null, "car", null, phases, null, null);
  }

  private static Dispatch createDispatch(int startHours, int endHours, int watts) {
    return new Dispatch(
        NOW.plus(Duration.ofHours(startHours)), NOW.plus(Duration.ofHours(endHours)), watts);
  }
}
