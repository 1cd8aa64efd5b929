package org.treeplan.migration.frozen.format7;

/**
 * What the agents of a {@link Conversion converted} run need to read its tokens. Only the migration
 * module knows the content.
 *
 * @param header concerns all agents
 * @param rowEnds for each agent, the end of its part of {@code rows}
 */
public record RunArchive(byte[] header, int[] rowEnds, byte[] rows) {}
