package org.treeplan.migration.frozen.format7;

/**
 * A one-time permission to enroll a device for {@code agentId}.
 *
 * @param replacesDevice whether the agent is already enrolled and moves to the new device
 */
public record Invitation(
    String tokenHash,
    String agentId,
    long dailyWattHours,
    long expiresAtMillis,
    boolean replacesDevice) {}
