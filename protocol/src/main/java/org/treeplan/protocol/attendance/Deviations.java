package org.treeplan.protocol.attendance;

import java.util.BitSet;

/**
 * A {@link Deviation} per roster index. Mutable.
 *
 * @param agents those with any deviation
 * @param uncountableAgents the subset with {@link Deviation#UNCOUNTABLE}
 */
public record Deviations(BitSet agents, BitSet uncountableAgents) {
  /** Creates a table in which no agent deviates. */
  public Deviations() {
    this(new BitSet(), new BitSet());
  }

  public Deviation get(int agent) {
    if (!agents.get(agent)) {
      return Deviation.NONE;
    }
    return uncountableAgents.get(agent) ? Deviation.UNCOUNTABLE : Deviation.COUNTABLE;
  }

  public void set(int agent, Deviation deviation) {
    agents.set(agent, deviation != Deviation.NONE);
    uncountableAgents.set(agent, deviation == Deviation.UNCOUNTABLE);
  }

  public Deviations copy() {
    return new Deviations((BitSet) agents.clone(), (BitSet) uncountableAgents.clone());
  }
}
