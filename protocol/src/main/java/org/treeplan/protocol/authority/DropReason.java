package org.treeplan.protocol.authority;

/** Why a message was dropped or refused. */
public enum DropReason {
  /** Its sender may not send this type, or may not speak for the agent that it names. */
  WRONG_SENDER,
  /** Its grant is invalid, or of an earlier epoch. */
  NOT_GRANTED,
  /** The topology does not give its sender or its recipient that role. */
  OUT_OF_ROLE,
  /** It answers no pending request, or its step is over. */
  OUT_OF_TURN,
  /** A late reply's token or holders have changed. */
  STALE_BASIS,
  MALFORMED,
  CHECKSUM,
  /** It asks to open a sum that is too small, or a reply for the second time. */
  PRIVACY,
  UNKNOWN_RUN,
  OVERLOAD
}
