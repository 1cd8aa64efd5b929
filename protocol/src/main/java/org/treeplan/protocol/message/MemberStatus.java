package org.treeplan.protocol.message;

/** What a member reports about itself in each answer. */
public enum MemberStatus {
  /** It has not answered yet. */
  UNKNOWN,
  NO_PLANS,
  /** It has plans that the run does not count yet: its first ones, or a revision. */
  READY,
  /** It has sent a join or a revision, which its relay keeps until joins are opened. */
  JOIN_SENT,
  /** It is counted at one of its latest plans. */
  ACTIVE,
  /** It is counted at a plan set that it no longer has. */
  UNRESOLVED,
  /** The run is below its privacy floors. */
  REFUSING,
  /** It fails its own checks, or its answer is malformed. */
  FAULTY
}
