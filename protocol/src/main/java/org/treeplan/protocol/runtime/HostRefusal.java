package org.treeplan.protocol.runtime;

/** Why the gateways refuse a host's connection until the household or the operator acts. */
public enum HostRefusal {
  REVOKED(
      "the operator has removed this home, or this device's key is revoked or replaced; ask the"
          + " operator for a new enrollment token, or restart the host after 'enroll renew'"),
  INCOMPATIBLE(
      "this host's software is incompatible with the cooperative's, so the home takes part in no"
          + " run; install the release that the operator names");

  private final String message;

  HostRefusal(String message) {
    this.message = message;
  }

  /** Returns the cause and the remedy, for the household. */
  public String getMessage() {
    return message;
  }
}
