package org.treeplan.migration.frozen.format7;

/**
 * The curves of one node on one date. Each covers the delivery day, and may go on into its
 * lookahead. A limit of {@link Objective#MAX_CURVE_VALUE} leaves that of the grid in force.
 *
 * @param date in ISO 8601
 * @param curves {@link SlotLimits#NONE} removes the node's input
 */
public record NodeInput(String date, String nodeId, int slotSeconds, SlotLimits curves) {}
