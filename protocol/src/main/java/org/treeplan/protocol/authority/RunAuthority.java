package org.treeplan.protocol.authority;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.crypto.Cryptography;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.topology.Role;
import org.treeplan.protocol.topology.Topology;
import org.treeplan.protocol.topology.ZoneIndex;

/**
 * A host's knowledge of who may do what in one run: the newest granted epoch, and the topology that
 * follows from its seed. Not thread-safe.
 */
public final class RunAuthority {

  private final byte[] seedCommitment;
  private final RosterPolicy policy;
  private final ZoneIndex zones;
  private final Cryptography cryptography;
  private final LruCache<Integer, Topology> topologies = new LruCache<>(2);
  private @Nullable Grant grant;
  private RunSpec spec;

  public RunAuthority(
      RunSpec spec, byte[] seedCommitment, RosterPolicy policy, Cryptography cryptography) {
    this.spec = spec;
    this.seedCommitment = seedCommitment;
    this.policy = policy;
    zones = spec.createZoneIndex();
    this.cryptography = cryptography;
  }

  /** Adopts {@code signed} if it is valid and newer, and returns whether its epoch is current. */
  public boolean acceptGrant(SignedGrant signed) {
    Grant offered = signed.grant();
    if (offered.run() == spec.key()
        && (grant == null || offered.epoch() > grant.epoch())
        && Arrays.equals(Grant.computeCommitment(offered.ledgerSeedShare()), seedCommitment)
        && cryptography.isSignedByLedger(offered.computeDigest(), signed.signature())) {
      grant = offered;
      spec = spec.withLookaheadIncluded(offered.includesLookahead());
    }
    return grant != null && grant.epoch() == offered.epoch();
  }

  /** Returns the run with the horizon of the newest granted epoch. */
  public RunSpec getSpec() {
    return spec;
  }

  /** Returns the current grant. Like the methods below, it requires that one has been accepted. */
  public Grant getGrant() {
    return Objects.requireNonNull(grant);
  }

  public boolean isInCurrentEpoch(long iteration) {
    return Scope.getEpoch(iteration) == getGrant().epoch();
  }

  public int getZone(int agent) {
    return zones.getZone(agent);
  }

  public Topology getTopology(int layout) {
    return topologies.computeIfAbsent(
        layout,
        unused ->
            new Topology(getGrant().createPlacement(policy), zones, policy.settings(), layout));
  }

  /** Returns whether {@code agent} may take a role in a cohort. The root collects for cohort 0. */
  public boolean permitsRole(Role role, int layout, int cohort, int agent) {
    return (role == Role.ROOT || (role == Role.COLLECTOR && cohort == 0))
        ? agent == getGrant().root()
        : getTopology(layout).isCandidate(role, cohort, agent);
  }
}
