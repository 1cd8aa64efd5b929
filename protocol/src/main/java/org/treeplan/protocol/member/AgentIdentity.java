package org.treeplan.protocol.member;

import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.crypto.Cryptography;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.topology.RosterIndex;

/** An agent's credentials and limits. Not a record, so the wire codec cannot encode it. */
public final class AgentIdentity {
  public static final int SECRET_BYTES = 32;

  /**
   * About 50 households. A sum does not hide a plan with a higher RMS
   * (journal/0184-large-sites.md).
   */
  public static final int MAX_HIDDEN_RMS_WATTS = 25_000;

  private final int number;
  private final byte[] secret;
  private volatile int minMoversFloor;
  private final int powerLimitWatts;

  private final boolean acceptsExposure;

  /**
   * Creates an identity.
   *
   * @param number assigned by the ledger at enrollment
   * @param minMoversFloor the agent refuses a run whose {@code min_movers} is lower
   * @param powerLimitWatts the largest magnitude that its host accepts in a plan
   * @param acceptsExposure whether the owner lets plans take part that a sum does not hide
   */
  public AgentIdentity(
      int number, byte[] secret, int minMoversFloor, int powerLimitWatts, boolean acceptsExposure) {
    this.number = number;
    this.secret = secret.clone();
    this.minMoversFloor = minMoversFloor;
    this.powerLimitWatts = powerLimitWatts;
    this.acceptsExposure = acceptsExposure;
  }

  /** Returns the X25519 public key that an agent with {@code secret} enrolls. */
  public static byte[] derivePublicKey(byte[] secret) {
    return Keys.computePublicKey(derivePrivateKey(secret));
  }

  public static byte[] derivePublicKey(byte[] secret, Cryptography cryptography) {
    return cryptography.computePublicKey(derivePrivateKey(secret));
  }

  /** Returns the key that this agent has enrolled, if its secret is the right one. */
  public byte[] computePublicKey(Cryptography cryptography) {
    return derivePublicKey(secret, cryptography);
  }

  public int getNumber() {
    return number;
  }

  public int getMinMoversFloor() {
    return minMoversFloor;
  }

  public void setMinMoversFloor(int floor) {
    minMoversFloor = floor;
  }

  /** Returns whether this agent's zone in {@code spec}, whose roster has it, meets its floor. */
  public boolean acceptsMinMovers(RunSpec spec, RosterIndex roster) {
    return spec.getMinMovers(spec.getZone(roster.findIndex(number))) >= minMoversFloor;
  }

  /** Returns whether this agent, which is on the roster, takes part in the run. */
  public boolean accepts(RunSpec spec, RosterPolicy policy) {
    return acceptsMinMovers(spec, policy.roster())
        && policy.protectsAgent(policy.roster().findIndex(number));
  }

  /** Returns whether {@code plans} are too large for this agent to offer. A stand-in offers any. */
  public boolean withholdsPlans(PlanSet plans, RosterIndex roster) {
    return !acceptsExposure && isExposed(plans, roster);
  }

  /**
   * Returns whether this is an enrolled site whose {@code plans} are too large for a sum to hide.
   */
  boolean isExposed(PlanSet plans, RosterIndex roster) {
    return roster.findIndex(number) >= roster.getStandInCount()
        && IntStream.range(0, plans.getPlanCount())
            .anyMatch(index -> computeRmsWatts(plans.getWatts(index)) > MAX_HIDDEN_RMS_WATTS);
  }

  /** Returns a secret seed for the choice of the load after the ISO {@code date}'s midnight. */
  public long deriveNightSeed(String date) {
    return ByteBuffer.wrap(deriveDateKey("night", date)).getLong();
  }

  /** Returns a secret seed for the candidates that a host generates for the ISO {@code date}. */
  public long deriveCandidateSeed(String date) {
    return ByteBuffer.wrap(deriveDateKey("candidates", date)).getLong();
  }

  /** Returns a secret constant from 0 to 1 that determines on which days this agent rests. */
  public double deriveRestPhase() {
    return new SplittableRandom(ByteBuffer.wrap(deriveKey("rest")).getLong()).nextDouble();
  }

  int getPowerLimitWatts() {
    return powerLimitWatts;
  }

  byte[] deriveDateKey(String label, String date) {
    return deriveKey(label, LocalDate.parse(date).toEpochDay());
  }

  byte[] getSecret() {
    return secret.clone();
  }

  private byte[] deriveKey(String label, long... context) {
    return Keys.deriveKey(secret, label, context);
  }

  private static double computeRmsWatts(int[] watts) {
    return Math.sqrt(
        Arrays.stream(watts).asDoubleStream().map(value -> value * value).sum() / watts.length);
  }

  private static byte[] derivePrivateKey(byte[] secret) {
    return Keys.deriveKey(secret, "x25519");
  }
}
