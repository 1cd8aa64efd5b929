package org.treeplan.migration.frozen.format7;

/** The durations that more than one party depends on. */
public final class Timeouts {

  /** Homes store their backups in the order of their numbers, so that the ledger refuses none. */
  public static final long BACKUP_NANOS_PER_HOME = 20_000;

  private Timeouts() {}
}
