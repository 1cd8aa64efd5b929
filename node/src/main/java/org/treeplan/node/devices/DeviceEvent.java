package org.treeplan.node.devices;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.validation.Arguments;

/**
 * What has just happened to a car or an appliance.
 *
 * @param energyKwh what the car still needs; by default that of its session
 * @param departure when the car leaves; by default the end of its session
 */
public record DeviceEvent(
    Type type, @Nullable Double energyKwh, @Nullable OffsetDateTime departure) {
  /** An appliance takes only the last three. */
  public enum Type {
    @JsonProperty("plugged_in")
    PLUGGED_IN,
    @JsonProperty("unplugged")
    UNPLUGGED,
    @JsonProperty("finished")
    FINISHED,
    @JsonProperty("skip")
    SKIP,
    @JsonProperty("charge_now")
    CHARGE_NOW
  }

  public DeviceEvent {
    Arguments.requirePresent("type", type);
    if (energyKwh != null && type != Type.PLUGGED_IN && type != Type.CHARGE_NOW) {
      throw new IllegalArgumentException("energy_kwh applies only to plugged_in and charge_now");
    }
    if (departure != null && type != Type.PLUGGED_IN) {
      throw new IllegalArgumentException("departure applies only to plugged_in");
    }
  }

  public static DeviceEvent of(Type type) {
    return new DeviceEvent(type, null, null);
  }
}
