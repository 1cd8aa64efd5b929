package org.treeplan.protocol.runtime;

import java.util.BitSet;
import java.util.List;

/** The software version of a gateway, and those of the hosts that dial it. */
public record SoftwareReport(String version, List<HostGroup> groups) {
  /**
   * The hosts with one version.
   *
   * @param isCompatible false if their connections are refused because of their wire version
   */
  public record HostGroup(String version, boolean isCompatible, BitSet hosts) {}
}
