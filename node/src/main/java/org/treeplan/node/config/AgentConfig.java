package org.treeplan.node.config;

import org.treeplan.core.validation.Arguments;
import org.treeplan.protocol.member.AgentIdentity;

/**
 * An agent's private configuration.
 *
 * @param apiToken grants access to this agent alone at its host's HTTP API
 * @param powerLimitWatts the largest magnitude that the host accepts in this agent's plans
 * @param minMoversFloor the agent refuses a run whose {@code min_movers} is lower
 * @param acceptsExposure whether the agent takes part with plans that are too large to hide in a
 *     sum
 */
public record AgentConfig(
    String id,
    int number,
    byte[] secret,
    String apiToken,
    int powerLimitWatts,
    int minMoversFloor,
    boolean acceptsExposure) {
  public static final int DEFAULT_POWER_LIMIT_WATTS = 100_000;

  public AgentConfig {
    Arguments.requirePresent("id", id);
    Arguments.requirePresent("api_token", apiToken);
    Arguments.requirePresent("secret", secret);
    Arguments.requirePositive("power_limit_watts", powerLimitWatts);
    Arguments.requirePositive("min_movers_floor", minMoversFloor);
    if (secret.length != AgentIdentity.SECRET_BYTES) {
      throw new IllegalArgumentException(
          "secret has " + secret.length + " bytes, expected " + AgentIdentity.SECRET_BYTES);
    }
  }

  public AgentConfig withPowerLimitWatts(int watts) {
    return new AgentConfig(id, number, secret, apiToken, watts, minMoversFloor, acceptsExposure);
  }

  public AgentConfig withMinMoversFloor(int floor) {
    return new AgentConfig(id, number, secret, apiToken, powerLimitWatts, floor, acceptsExposure);
  }

  public AgentIdentity toIdentity() {
    return new AgentIdentity(number, secret, minMoversFloor, powerLimitWatts, acceptsExposure);
  }

  /** Omits the secret and the token. */
  @Override
  public String toString() {
    return "AgentConfig[" + id + "]";
  }
}
