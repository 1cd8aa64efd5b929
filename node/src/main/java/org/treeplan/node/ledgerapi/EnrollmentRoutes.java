package org.treeplan.node.ledgerapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Secrets;
import org.treeplan.node.enrollment.EnrollmentBodies;
import org.treeplan.node.enrollment.EnrollmentBodies.AgentPage;
import org.treeplan.node.enrollment.EnrollmentBodies.AgentView;
import org.treeplan.node.enrollment.EnrollmentBodies.InviteRequest;
import org.treeplan.node.enrollment.EnrollmentBodies.InviteResponse;
import org.treeplan.node.enrollment.EnrollmentBodies.Invitee;
import org.treeplan.node.enrollment.EnrollmentBodies.IssuedToken;
import org.treeplan.node.enrollment.EnrollmentToken;
import org.treeplan.node.http.Requests;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.registry.AgentRecord;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.registry.HostRecord;
import org.treeplan.protocol.registry.Invitation;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** The routes by which the operator invites, lists, revokes and removes agents. */
final class EnrollmentRoutes {
  private static final int MAX_VALID_DAYS = 365;

  private final RegistryAccess access;
  private final ClusterConfig cluster;
  private final CertificateAuthority authority;
  private final InstantSource clock;

  EnrollmentRoutes(
      Ledger ledger, ClusterConfig cluster, CertificateAuthority authority, InstantSource clock) {
    this.access = new RegistryAccess(ledger);
    this.cluster = cluster;
    this.authority = authority;
    this.clock = clock;
  }

  /**
   * Also adds the {@link DeviceRoutes}, the {@link GatewayRoutes} and the {@link CredentialRoutes}.
   */
  void registerRoutes(RoutesConfig routes) {
    routes.get("/v1/agents", access.createQueryHandler(EnrollmentRoutes::createPageReader));
    routes.post("/v1/invitations", access.createOperatorHandler(this::inviteAgents));
    routes.post(
        "/v1/agents/{agent}/replacement", access.createOperatorHandler(this::inviteReplacement));
    routes.post("/v1/agents/{agent}/revocation", access.createOperatorHandler(this::revokeAgent));
    routes.delete("/v1/agents/{agent}", access.createOperatorHandler(this::removeAgent));
    new DeviceRoutes(access, cluster, authority, clock).registerRoutes(routes);
    new CredentialRoutes(access).registerRoutes(routes);
    new GatewayRoutes(access, cluster, authority).registerRoutes(routes);
  }

  private static Function<Registry, AgentPage> createPageReader(Context context) {
    int firstNumber = Requests.parseQueryInt(context, "from", 0);
    return registry ->
        new AgentPage(
            registry.listAgents(firstNumber, EnrollmentBodies.AGENT_PAGE_SIZE).stream()
                .map(agent -> createView(registry, agent))
                .toList());
  }

  private static AgentView createView(Registry registry, AgentRecord agent) {
    HostRecord host = registry.findHost(agent.host()).orElseThrow();
    return new AgentView(
        agent.id(),
        agent.number(),
        agent.dailyWattHours(),
        host.name(),
        host.address().orElse(null),
        host.isRevoked());
  }

  private CompletableFuture<InviteResponse> inviteAgents(Context context) {
    List<Invitee> agents = Requests.readJson(context, InviteRequest.class).agents();
    Instant expiresAt = parseExpiry(context);
    return access
        .readRegistry(
            registry ->
                agents.stream()
                    .filter(agent -> registry.findAgent(agent.agentId()).isEmpty())
                    .toList())
        .thenCompose(newAgents -> issueTokens(newAgents, expiresAt, /* replacesDevice= */ false))
        .thenApply(InviteResponse::new);
  }

  private CompletableFuture<IssuedToken> inviteReplacement(Context context) {
    String agentId = context.pathParam("agent");
    Instant expiresAt = parseExpiry(context);
    return access
        .readRegistry(
            registry -> new Invitee(agentId, getAgent(registry, agentId).dailyWattHours()))
        .thenCompose(agent -> issueTokens(List.of(agent), expiresAt, /* replacesDevice= */ true))
        .thenApply(tokens -> tokens.get(0));
  }

  private CompletableFuture<List<IssuedToken>> issueTokens(
      List<Invitee> agents, Instant expiresAt, boolean replacesDevice) {
    List<Invitation> invitations = new ArrayList<>();
    List<IssuedToken> tokens = new ArrayList<>();
    for (Invitee agent : agents) {
      String secret = Secrets.generateToken();
      invitations.add(
          new Invitation(
              Fingerprints.hashToken(secret),
              agent.agentId(),
              agent.dailyWattHours(),
              expiresAt.toEpochMilli(),
              replacesDevice));
      EnrollmentToken token =
          new EnrollmentToken(secret, cluster.listApiAddresses(), authority.getCertificate());
      tokens.add(new IssuedToken(agent.agentId(), token.encode(), expiresAt));
    }
    return access
        .executeCommand(new RegistryCommand.Invite(invitations))
        .thenApply(reply -> tokens);
  }

  /** Cancels the invitations first, so that none can be redeemed after the key is read. */
  private CompletableFuture<?> revokeAgent(Context context) {
    String agentId = context.pathParam("agent");
    return access
        .updateRegistry(registry -> createCancellation(registry, agentId))
        .thenCompose(
            cancelled -> access.updateRegistry(registry -> createRevocation(registry, agentId)));
  }

  private static Optional<RegistryCommand> createCancellation(Registry registry, String agentId) {
    List<Invitation> invitations = registry.getInvitations().listPending(agentId);
    if (invitations.isEmpty() && registry.findAgent(agentId).isEmpty()) {
      throw new RefusedException(
          Reason.NOT_FOUND, "agent '" + agentId + "' is neither enrolled nor invited");
    }
    return Optional.of(new RegistryCommand.CancelInvitations(invitations));
  }

  private static Optional<RegistryCommand> createRevocation(Registry registry, String agentId) {
    return registry
        .findAgent(agentId)
        .flatMap(agent -> registry.findHost(agent.host()))
        .flatMap(HostRecord::keyFingerprint)
        .map(RegistryCommand.RevokeKey::new);
  }

  private CompletableFuture<?> removeAgent(Context context) {
    String agentId = context.pathParam("agent");
    return access.updateRegistry(
        registry ->
            Optional.of(new RegistryCommand.RemoveAgent(getAgent(registry, agentId).number())));
  }

  private static AgentRecord getAgent(Registry registry, String agentId) {
    return registry
        .findAgent(agentId)
        .orElseThrow(
            () ->
                new RefusedException(Reason.NOT_FOUND, "agent '" + agentId + "' is not enrolled"));
  }

  private Instant parseExpiry(Context context) {
    int validDays =
        Requests.parseQueryInt(context, "valid_days", EnrollmentToken.DEFAULT_VALID_DAYS);
    if (validDays < 1 || validDays > MAX_VALID_DAYS) {
      throw new RefusedException(
          Reason.INVALID, "valid_days is " + validDays + ", expected 1 to " + MAX_VALID_DAYS);
    }
    return clock.instant().truncatedTo(ChronoUnit.SECONDS).plus(Duration.ofDays(validDays));
  }
}
