package org.treeplan.protocol.member;

import java.util.BitSet;
import java.util.List;

/**
 * How the setpoints of a plan differ from those of an instruction.
 *
 * @param wattsByDevice by slot, the plan's power minus the instruction's for each deferrable load.
 *     Empty unless both name such loads
 * @param otherSlots the slots in which a setpoint differs that {@code wattsByDevice} omits
 */
public record LoadChanges(List<int[]> wattsByDevice, BitSet otherSlots) {
  public static final LoadChanges UNKNOWN = new LoadChanges(List.of(), new BitSet());

  public boolean isKnown() {
    return !wattsByDevice.isEmpty();
  }
}
