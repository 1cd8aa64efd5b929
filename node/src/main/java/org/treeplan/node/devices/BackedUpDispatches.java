package org.treeplan.node.devices;

import java.time.LocalDate;
import java.util.List;

/**
 * A copy of one setpoint's instruction for one date, in the backup of the devices. A session of
 * several days outlasts the backups of its first dates, and counts its delivered energy from these.
 *
 * @param backupMillis the number of the date's own backup when the copy was made
 */
public record BackedUpDispatches(
    LocalDate date, String setpoint, long backupMillis, List<Dispatch> dispatches) {}
