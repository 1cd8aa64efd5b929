package org.treeplan.core.optimize;

/** What a collector sends to each member of its cohort in one iteration. */
public record MemberSignal(float[] prices, float damping, float meanSize) {}
