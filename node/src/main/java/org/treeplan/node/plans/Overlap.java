package org.treeplan.node.plans;

/** What a submission means if it runs a device that the adjacent date runs at another time. */
public enum Overlap {
  /** It may be a move or a second run, so the submission is refused. */
  UNSTATED,
  /** Both runs take place. */
  ADD,
  /** Between the two dates, only this submission's setpoints apply to the devices that it names. */
  REPLACE
}
