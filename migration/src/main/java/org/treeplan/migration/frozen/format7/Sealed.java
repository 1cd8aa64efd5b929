package org.treeplan.migration.frozen.format7;

/**
 * A message from one role to another, which the coordinator carries but cannot read.
 *
 * @param sender a roster index
 * @param cohort the cohort in which the sender has its role
 */
public record Sealed(int sender, int cohort, byte[] ciphertext) {}
