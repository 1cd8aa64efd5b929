package org.treeplan.core.plan;

/**
 * The slots of a horizon that a run cannot change: those before {@code firstSlot}, and those from
 * {@code endSlot} on.
 */
public record Freeze(int firstSlot, int endSlot) {
  public boolean isFrozen(int slot) {
    return slot < firstSlot || slot >= endSlot;
  }
}
