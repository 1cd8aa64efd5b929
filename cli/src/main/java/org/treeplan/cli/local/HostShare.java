package org.treeplan.cli.local;

/** The agent indexes of one host, from {@code start} (inclusive) to {@code end} (exclusive). */
public record HostShare(int start, int end) {
  public static HostShare of(int agentCount, int hostCount, int hostIndex) {
    return new HostShare(
        (int) ((long) agentCount * hostIndex / hostCount),
        (int) (agentCount * (hostIndex + 1L) / hostCount));
  }
}
