package org.treeplan.migration.frozen.host;

import java.nio.ByteBuffer;
import org.treeplan.core.plan.PlanSet;

/** An agent's credentials and limits. Not a record, so the wire codec cannot encode it. */
public final class AgentIdentity {

  private final int number;
  private final byte[] secret;

  public AgentIdentity(int number, byte[] secret) {
    this.number = number;
    this.secret = secret.clone();
  }

  public int getNumber() {
    return number;
  }

  /**
   * Returns the digest by which this agent's tokens in {@code run} and its amendments refer to
   * {@code plans}.
   */
  public long computeDigest(long run, PlanSet plans) {
    return new PlanDigests(this, run).computeDigest(plans);
  }

  /** Returns a secret seed that keeps this agent's recommendation in {@code run} stable. */
  public long deriveRecommendationSeed(long run) {
    return ByteBuffer.wrap(deriveKey("recommendation", run)).getLong();
  }

  byte[] deriveKey(String label, long... context) {
    return Keys.deriveKey(secret, label, context);
  }
}
