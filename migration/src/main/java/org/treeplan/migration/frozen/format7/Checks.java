package org.treeplan.migration.frozen.format7;

import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** Validates registry input. Every failure is a {@link RefusedException}. */
public final class Checks {
  private static final int MAX_NAME_LENGTH = 128;

  /** The energy of 24 hours at the largest power that a plan can hold. */
  private static final long MAX_DAILY_WATT_HOURS = 24L * Integer.MAX_VALUE;

  private Checks() {}

  /** Requires that {@code value} is usable as a URL path segment and in a file name. */
  public static void requireName(String field, String value) {
    Reason.INVALID.require(
        !value.isEmpty()
            && value.length() <= MAX_NAME_LENGTH
            && value.equals(value.strip())
            && !value.equals(".")
            && !value.equals("..")
            && value.chars().noneMatch(c -> c == '/' || c == '\\' || Character.isISOControl(c)),
        "%s is '%.200s', expected 1 to %d characters without slashes, control characters or surrounding spaces",
        field,
        value,
        MAX_NAME_LENGTH);
  }

  /** Requires an agent id and a daily energy that the registry accepts. */
  public static void requireAgent(String agentId, long dailyWattHours) {
    requireName("agent_id", agentId);
    Reason.INVALID.require(
        dailyWattHours >= -MAX_DAILY_WATT_HOURS && dailyWattHours <= MAX_DAILY_WATT_HOURS,
        "daily energy of agent '%s' is %d Wh, expected a magnitude of at most %d",
        agentId,
        dailyWattHours,
        MAX_DAILY_WATT_HOURS);
  }
}
