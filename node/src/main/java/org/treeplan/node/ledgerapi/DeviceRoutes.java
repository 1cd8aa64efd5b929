package org.treeplan.node.ledgerapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.enrollment.EnrollmentBodies.JoinRequest;
import org.treeplan.node.enrollment.EnrollmentBodies.JoinResponse;
import org.treeplan.node.enrollment.EnrollmentBodies.RenewRequest;
import org.treeplan.node.enrollment.EnrollmentBodies.RenewResponse;
import org.treeplan.node.enrollment.RenewalSignature;
import org.treeplan.node.http.Requests;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Certificates;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.ledger.RedemptionQueue;
import org.treeplan.protocol.registry.AgentRecord;
import org.treeplan.protocol.registry.AgentTable;
import org.treeplan.protocol.registry.FallbackCurve;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * The routes at which a home's device obtains a certificate. A request is checked before it is
 * appended, so a caller without a valid token or key cannot write to the log. Repeating a committed
 * request returns a certificate for the same key.
 */
final class DeviceRoutes {
  private final RegistryAccess access;
  private final LedgerState state;

  /** A batch completes once the local state includes it. */
  private final RedemptionQueue redemptions;

  private final Supplier<ClusterConfig> cluster;
  private final CertificateAuthority authority;
  private final InstantSource clock;

  DeviceRoutes(
      Ledger ledger,
      Supplier<ClusterConfig> cluster,
      CertificateAuthority authority,
      InstantSource clock) {
    access = new RegistryAccess(ledger);
    state = ledger.getLocalState();
    redemptions =
        new RedemptionQueue(
            command -> ledger.execute(command).thenCompose(reply -> ledger.read(latest -> reply)));
    this.cluster = cluster;
    this.authority = authority;
    this.clock = clock;
  }

  void registerRoutes(RoutesConfig routes) {
    routes.post("/v1/enrollments", context -> Requests.sendJson(context, enrollDevice(context)));
    routes.post("/v1/renewals", context -> Requests.sendJson(context, renewCertificate(context)));
  }

  private CompletableFuture<JoinResponse> enrollDevice(Context context) {
    String tokenHash = Fingerprints.hashToken(Requests.getBearerToken(context));
    JoinRequest request = Requests.readJson(context, JoinRequest.class);
    RegistryCommand.Redeem command =
        new RegistryCommand.Redeem(
            tokenHash,
            Optional.ofNullable(request.address()).map(Endpoint::toString),
            Fingerprints.hashBytes(request.tlsPublicKey()),
            request.agentPublicKey(),
            request.fallbackWatts(),
            Objects.requireNonNullElse(request.minMovers(), AgentTable.UNKNOWN_FLOOR));
    return checkRedemption(command)
        .thenCompose(
            isNeeded ->
                isNeeded ? redemptions.submitRedemption(command) : CompletableFuture.allOf())
        .thenApplyAsync(
            redeemed ->
                createResponse(
                    state.readRegistry(registry -> findRedeemer(registry, command)), request),
            Requests.getExecutor(context));
  }

  /** The log decides on a redemption, so only the other outcomes need the latest state. */
  private CompletableFuture<Boolean> checkRedemption(RegistryCommand.Redeem command) {
    Function<Registry, Boolean> check = registry -> needsRedemption(registry, command);
    try {
      return state.readRegistry(check)
          ? CompletableFuture.completedFuture(true)
          : access.readRegistry(check);
    } catch (RefusedException e) {
      return access.readRegistry(check);
    }
  }

  /** Returns false for a repeated request, and refuses an invalid one. */
  private boolean needsRedemption(Registry registry, RegistryCommand.Redeem command) {
    if (findRedeemer(registry, command).isPresent()) {
      return false;
    }
    FallbackCurve.validate(
        command.fallbackWatts(),
        registry.getInvitations().getPending(command.tokenHash(), clock.millis()).dailyWattHours());
    return true;
  }

  /** Returns the invited agent if it has both keys of {@code command}. */
  private static Optional<AgentRecord> findRedeemer(
      Registry registry, RegistryCommand.Redeem command) {
    Optional<Integer> host =
        registry.findHostByKey(command.keyFingerprint()).map(entry -> entry.host().number());
    return registry
        .getInvitations()
        .findInvitation(command.tokenHash())
        .flatMap(invitation -> registry.findAgent(invitation.agentId()))
        .filter(
            agent ->
                host.equals(Optional.of(agent.host()))
                    && Arrays.equals(agent.publicKey(), command.publicKey()));
  }

  private JoinResponse createResponse(Optional<AgentRecord> redeemer, JoinRequest request) {
    AgentRecord agent =
        redeemer.orElseThrow(
            () ->
                new RefusedException(
                    Reason.CONFLICT,
                    "tls_public_key belongs to an earlier enrollment; join with a new configuration directory"));
    return new JoinResponse(
        agent.id(),
        agent.number(),
        agent.host(),
        issueCertificate(agent.host(), request.tlsPublicKey()),
        cluster.get());
  }

  private CompletableFuture<RenewResponse> renewCertificate(Context context) {
    RenewRequest request = Requests.readJson(context, RenewRequest.class);
    boolean isSigned = RenewalSignature.isValid(request);
    RegistryCommand.RotateKey command =
        new RegistryCommand.RotateKey(
            Fingerprints.hashBytes(request.oldTlsPublicKey()),
            Fingerprints.hashBytes(request.tlsPublicKey()));
    return access
        .updateRegistry(registry -> checkRotation(registry, command, isSigned))
        .thenCompose(
            rotated ->
                access.readRegistry(registry -> registry.getHostByKey(command.newFingerprint())))
        .thenApplyAsync(
            entry ->
                new RenewResponse(issueCertificate(entry.host().number(), request.tlsPublicKey())),
            Requests.getExecutor(context));
  }

  /** A repeated request needs no signature: the host may already have overwritten its old key. */
  private static Optional<RegistryCommand> checkRotation(
      Registry registry, RegistryCommand.RotateKey command, boolean isSigned) {
    if (registry.findHostByKey(command.newFingerprint()).isPresent()) {
      return Optional.empty();
    }
    if (!isSigned) {
      throw new RefusedException(Reason.FORBIDDEN, "signature does not match old_tls_public_key");
    }
    registry.getHostByKey(command.oldFingerprint());
    return Optional.of(command);
  }

  /** Certifies no name that the home supplied, so that it cannot pose as a replica. */
  private String issueCertificate(int host, byte[] tlsPublicKey) {
    return authority.issuePemCertificate(
        host, Certificates.decodePublicKey(tlsPublicKey), List.of());
  }
}
