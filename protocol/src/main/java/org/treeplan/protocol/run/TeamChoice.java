package org.treeplan.protocol.run;

/** Per cohort of {@code layout}, the indexes of its active and its standby team. */
public record TeamChoice(int layout, byte[] active, byte[] standby) {
  public static final TeamChoice UNKNOWN = new TeamChoice(-1, new byte[0], new byte[0]);
}
