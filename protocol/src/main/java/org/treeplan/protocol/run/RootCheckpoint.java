package org.treeplan.protocol.run;

import org.treeplan.core.optimize.Controller;

/**
 * What a new root needs to continue from a committed round.
 *
 * @param layout the number of the current cohort draw
 * @param layoutIterationCount iterations since that draw
 * @param teams per cohort, the index of its active team
 * @param standbyTeams per cohort, the index of its standby team
 */
public record RootCheckpoint(
    Controller.Checkpoint search,
    int layout,
    int layoutIterationCount,
    byte[] teams,
    byte[] standbyTeams,
    long latencyNanos) {}
