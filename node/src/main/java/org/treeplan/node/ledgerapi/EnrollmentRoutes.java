package org.treeplan.node.ledgerapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.treeplan.node.config.ClientConfig;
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
import org.treeplan.protocol.registry.ReplicaRecord;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** The routes by which the operator invites, lists, revokes and removes agents. */
final class EnrollmentRoutes {
  /** Stored invitations, and the privacy floor that their tokens propose. */
  private record Proposal(List<Invitation> invitations, OptionalInt floor) {}

  private static final int MAX_VALID_DAYS = 365;

  private final RegistryAccess access;
  private final CredentialRoutes credentialRoutes;
  private final DeviceRoutes deviceRoutes;
  private final Supplier<List<ReplicaRecord>> recordedReplicas;
  private final Supplier<ClusterConfig> cluster;
  private final CertificateAuthority authority;
  private final InstantSource clock;

  EnrollmentRoutes(
      Ledger ledger,
      ClusterConfig configured,
      CertificateAuthority authority,
      InstantSource clock) {
    this.access = new RegistryAccess(ledger);
    credentialRoutes = new CredentialRoutes(access, ledger.getLocalState());
    recordedReplicas =
        () -> ledger.getLocalState().readRegistry(registry -> registry.getReplicaSet().replicas());
    cluster = () -> configured.withReplicas(recordedReplicas.get());
    this.authority = authority;
    this.clock = clock;
    deviceRoutes = new DeviceRoutes(ledger, cluster, authority, clock);
  }

  /**
   * Also adds the {@link DeviceRoutes}, the {@link GatewayRoutes} and the {@link CredentialRoutes}.
   */
  void registerRoutes(RoutesConfig routes) {
    routes.after("/v1/*", this::announceReplicas);
    routes.get("/v1/agents", access.createQueryHandler(EnrollmentRoutes::createPageReader));
    routes.post("/v1/invitations", access.createOperatorHandler(this::inviteAgents));
    routes.post(
        "/v1/agents/{agent}/replacement", access.createOperatorHandler(this::inviteReplacement));
    routes.post("/v1/agents/{agent}/revocation", access.createOperatorHandler(this::revokeAgent));
    routes.delete("/v1/agents/{agent}", access.createOperatorHandler(this::removeAgent));
    deviceRoutes.registerRoutes(routes);
    credentialRoutes.registerRoutes(routes);
    new GatewayRoutes(access, cluster, authority).registerRoutes(routes);
  }

  /** A successful response follows a read of the ledger, so the local list is current. */
  private void announceReplicas(Context context) {
    List<ReplicaRecord> current = recordedReplicas.get();
    if (context.status().isSuccess() && !current.isEmpty()) {
      context.header(
          ClientConfig.REPLICAS_HEADER,
          current.stream().map(ReplicaRecord::apiAddress).collect(Collectors.joining(",")));
    }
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
    return issueTokens(
            context,
            agents.stream().map(Invitee::agentId).toList(),
            registry ->
                agents.stream()
                    .filter(agent -> registry.findAgent(agent.agentId()).isEmpty())
                    .toList(),
            /* replacesDevice= */ false)
        .thenApply(InviteResponse::new);
  }

  private CompletableFuture<IssuedToken> inviteReplacement(Context context) {
    String agentId = context.pathParam("agent");
    return issueTokens(
            context,
            List.of(agentId),
            registry -> List.of(new Invitee(agentId, getAgent(registry, agentId).dailyWattHours())),
            /* replacesDevice= */ true)
        .thenApply(
            tokens -> {
              Reason.CONFLICT.require(
                  !tokens.isEmpty(),
                  "the token of this Idempotency-Key has expired; use a new key");
              return tokens.get(0);
            });
  }

  /**
   * Invites the {@code agentIds} that {@code selectInvitees} returns. The tokens derive from the
   * request and the CA key, so each attempt returns the same ones although only hashes are stored.
   */
  private CompletableFuture<List<IssuedToken>> issueTokens(
      Context context,
      List<String> agentIds,
      Function<Registry, List<Invitee>> selectInvitees,
      boolean replacesDevice) {
    long expiresAtMillis = parseExpiry(context).toEpochMilli();
    OptionalInt requestedFloor = parseProposedFloor(context);
    WriteRequest write = access.createWrite(context);
    byte[] seed = authority.deriveSecret(write.deriveSecret("invitation"));
    Map<String, String> hashesById = new LinkedHashMap<>();
    agentIds.forEach(
        id -> hashesById.put(id, Fingerprints.hashToken(Secrets.deriveToken(seed, id))));
    Function<Invitee, Invitation> createInvitation =
        agent ->
            new Invitation(
                Objects.requireNonNull(hashesById.get(agent.agentId())),
                agent.agentId(),
                agent.dailyWattHours(),
                expiresAtMillis,
                replacesDevice);
    return write
        .commitRegistry(
            registry ->
                new RegistryCommand.Invite(
                    selectInvitees.apply(registry).stream().map(createInvitation).toList()))
        .thenCompose(
            done ->
                access.readRegistry(
                    registry ->
                        new Proposal(
                            listInvitations(registry, hashesById.values()),
                            replacesDevice && requestedFloor.isEmpty()
                                ? findOwnFloor(registry, agentIds.get(0))
                                : requestedFloor)))
        .thenApplyAsync(
            proposal -> createTokens(proposal.invitations(), seed, proposal.floor()),
            Requests.getExecutor(context));
  }

  /** Empty for the default floor, and for a shared host's, which no household has chosen. */
  private static OptionalInt findOwnFloor(Registry registry, String agentId) {
    return registry.findAgent(agentId).stream()
        .filter(agent -> registry.streamAgentNumbers(agent.host()).count() == 1)
        .mapToInt(agent -> registry.getMinMoversFloor(agent.number()))
        .filter(
            floor ->
                floor >= TreeSettings.MIN_ENROLLED_FLOOR
                    && floor != TreeSettings.DEFAULT_MIN_MOVERS)
        .findAny();
  }

  private static List<Invitation> listInvitations(
      Registry registry, Collection<String> tokenHashes) {
    return tokenHashes.stream()
        .flatMap(hash -> registry.getInvitations().findInvitation(hash).stream())
        .toList();
  }

  private List<IssuedToken> createTokens(
      List<Invitation> invitations, byte[] seed, OptionalInt proposedFloor) {
    UnaryOperator<String> encoder =
        EnrollmentToken.createEncoder(
            cluster.get().listApiAddresses(), authority.getCertificate(), proposedFloor);
    return invitations.stream()
        .map(
            invitation ->
                new IssuedToken(
                    invitation.agentId(),
                    encoder.apply(Secrets.deriveToken(seed, invitation.agentId())),
                    Instant.ofEpochMilli(invitation.expiresAtMillis())))
        .toList();
  }

  private CompletableFuture<?> revokeAgent(Context context) {
    String agentId = context.pathParam("agent");
    return access.commitRequest(
        context,
        registry -> {
          Reason.NOT_FOUND.require(
              registry.findAgent(agentId).isPresent()
                  || !registry.getInvitations().listPending(agentId).isEmpty(),
              "agent '%s' is neither enrolled nor invited",
              agentId);
          return new RegistryCommand.RevokeHome(agentId);
        });
  }

  private CompletableFuture<?> removeAgent(Context context) {
    String agentId = context.pathParam("agent");
    return access.commitRequest(
        context, registry -> new RegistryCommand.RemoveHome(getAgent(registry, agentId).id()));
  }

  private static AgentRecord getAgent(Registry registry, String agentId) {
    return registry
        .findAgent(agentId)
        .orElseThrow(
            () ->
                new RefusedException(Reason.NOT_FOUND, "agent '" + agentId + "' is not enrolled"));
  }

  private static OptionalInt parseProposedFloor(Context context) {
    if (context.queryParam("min_movers") == null) {
      return OptionalInt.empty();
    }
    int floor = Requests.parseQueryInt(context, "min_movers", 0);
    Reason.INVALID.require(
        floor >= TreeSettings.MIN_ENROLLED_FLOOR,
        "min_movers is %d, expected at least %d",
        floor,
        TreeSettings.MIN_ENROLLED_FLOOR);
    return OptionalInt.of(floor);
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
