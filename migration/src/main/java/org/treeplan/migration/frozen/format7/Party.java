package org.treeplan.migration.frozen.format7;

/**
 * An agent and its public key in one run.
 *
 * @param agent a roster index
 */
public record Party(int agent, byte[] publicKey) {}
