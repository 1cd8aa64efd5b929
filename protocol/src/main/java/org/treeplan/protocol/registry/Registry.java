package org.treeplan.protocol.registry;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;
import org.treeplan.protocol.topology.Roster;

/**
 * The replicated enrollment state: hosts, agents, gateways, replicas, invitations and API
 * credentials. Deterministic; not thread-safe. Host and agent numbers count from 0 and never pass
 * to another home.
 */
public final class Registry {
  /** A host and its agents, which are numbered consecutively from {@code firstAgent}. */
  public record HostEntry(HostRecord host, int firstAgent, AgentTable agents) {
    /** Returns the number after that of the host's last agent. */
    int getEndAgent() {
      return firstAgent + agents.ids().size();
    }
  }

  /**
   * The whole state. It shares only immutable data with the registry.
   *
   * @param reenrollableAgents absent in ledger format 7
   */
  public record Snapshot(
      List<HostEntry> hosts,
      BitSet removedAgents,
      List<String> revokedKeys,
      List<Invitation> pendingInvitations,
      List<Invitation> closedInvitations,
      List<ApiCredential> credentials,
      List<String> revokedCredentials,
      List<GatewayRecord> gateways,
      List<String> reinvitedIds,
      Optional<ReplicaSet> replicas,
      Optional<BitSet> reenrollableAgents,
      List<Reenrollments.EnergyChange> energyChanges,
      List<Reenrollments.Removal> removals) {
    /** Replaces the lists that grow with the homes. */
    public Snapshot withTables(
        List<HostEntry> otherHosts, List<Invitation> pending, List<Invitation> closed) {
      return new Snapshot(
          otherHosts,
          removedAgents,
          revokedKeys,
          pending,
          closed,
          credentials,
          revokedCredentials,
          gateways,
          reinvitedIds,
          replicas,
          reenrollableAgents,
          energyChanges,
          removals);
    }
  }

  private static final int[] NO_FALLBACK = {};

  private final HostTable hosts = new HostTable();

  private final NumberIndex hostsByKey = new NumberIndex(this::hasKey);
  private final NumberIndex agentsById = new NumberIndex(this::isEnrolledAs);
  private final BitSet removedAgents;
  private final Set<String> revokedKeys;
  private final InvitationStore invitations;
  private final CredentialStore credentials;
  private final GatewayStore gateways;
  private final Reenrollments reenrollments;

  /** The erased agents' ids that a pending invitation has kept in the invitations and the grid. */
  private final Set<String> reinvitedIds;

  private ReplicaSet replicas;
  private int nextAgent;

  /** By agent number. A pass over all agents reads these instead of their hosts' entries. */
  private int[] hostsByAgent = {};

  private long[] wattHoursByAgent = {};
  private int[] floorsByAgent = {};
  private final BitSet agentsWithFallback = new BitSet();

  public Registry() {
    this(
        new Snapshot(
            List.of(),
            new BitSet(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            Optional.empty(),
            Optional.empty(),
            List.of(),
            List.of()));
  }

  public Registry(Snapshot snapshot) {
    removedAgents = (BitSet) snapshot.removedAgents().clone();
    revokedKeys = new TreeSet<>(snapshot.revokedKeys());
    invitations = new InvitationStore(snapshot.pendingInvitations(), snapshot.closedInvitations());
    credentials = new CredentialStore(snapshot.credentials(), snapshot.revokedCredentials());
    gateways = new GatewayStore(snapshot.gateways(), revokedKeys::contains);
    reinvitedIds = new TreeSet<>(snapshot.reinvitedIds());
    replicas = snapshot.replicas().orElse(ReplicaSet.UNCHANGED);
    snapshot.hosts().forEach(this::insertHost);
    reenrollments =
        new Reenrollments(
            snapshot.reenrollableAgents().orElseGet(this::findAgentsWithoutSuccessor),
            this::getAgentId,
            snapshot.energyChanges(),
            snapshot.removals());
  }

  /** Returns the removed agents whose id is neither erased nor enrolled again. */
  private BitSet findAgentsWithoutSuccessor() {
    BitSet numbers = new BitSet();
    streamErasableAgents()
        .filter(agent -> !isEnrolled(agent.id()))
        .forEach(agent -> numbers.set(agent.number()));
    return numbers;
  }

  public Snapshot createSnapshot() {
    return new Snapshot(
        hosts.listEntries(),
        (BitSet) removedAgents.clone(),
        List.copyOf(revokedKeys),
        invitations.listPending(),
        invitations.listClosed(),
        credentials.listValid(),
        credentials.listRevokedHashes(),
        gateways.listAll(),
        List.copyOf(reinvitedIds),
        Optional.of(replicas).filter(set -> !set.replicas().isEmpty()),
        Optional.of(reenrollments.getRemovedAgents()),
        reenrollments.listChanges(),
        reenrollments.listRemovals());
  }

  /** Applies {@code command} to the registry of a ledger without runs. */
  public void apply(RegistryCommand command, long nowMillis) {
    apply(command, nowMillis, List.of());
  }

  /**
   * Applies {@code command}, or throws {@link RefusedException} and changes nothing.
   *
   * @param runDates the ISO dates that have a run
   */
  public void apply(RegistryCommand command, long nowMillis, Collection<String> runDates) {
    if (command instanceof RegistryCommand.AddHost add) {
      addHost(add);
    } else if (command instanceof RegistryCommand.Invite invite) {
      addInvitations(invite.invitations(), nowMillis);
    } else if (command instanceof RegistryCommand.CancelInvitations cancel) {
      cancel.invitations().forEach(invitations::closeInvitation);
    } else if (command instanceof RegistryCommand.Redeem redeem) {
      redeemInvitation(redeem, nowMillis, runDates);
    } else if (command instanceof RegistryCommand.RemoveAgent remove) {
      removeAgent(getAgent(remove.agent()));
    } else if (command instanceof RegistryCommand.RemoveHome remove) {
      findAgent(remove.agentId())
          .ifPresent(
              agent -> {
                removeAgent(agent);
                reenrollments.addRemovedAgent(agent.id(), agent.number(), nowMillis);
              });
    } else if (command instanceof RegistryCommand.RevokeHome revoke) {
      invitations.closeInvitations(revoke.agentId());
      findAgent(revoke.agentId())
          .flatMap(agent -> findHost(agent.host()))
          .flatMap(HostRecord::keyFingerprint)
          .ifPresent(this::revokeKey);
    } else if (command instanceof RegistryCommand.RevokeKey revoke) {
      revokeKey(revoke.keyFingerprint());
    } else if (command instanceof RegistryCommand.RotateKey rotate) {
      rotateKey(rotate.oldFingerprint(), rotate.newFingerprint());
    } else if (command instanceof RegistryCommand.AddCredential add) {
      credentials.addCredential(add.credential());
    } else if (command instanceof RegistryCommand.AddGateway add) {
      if (!isKnownKey(add.keyFingerprint())) {
        gateways.addGateway(add);
      }
    } else if (command instanceof RegistryCommand.ChangeReplicas change) {
      replicas = replicas.applyChange(change);
    } else {
      credentials.revokeCredential(((RegistryCommand.RevokeCredential) command).tokenHash());
    }
  }

  /** Returns whether a removed agent is not erased yet. */
  public boolean hasErasableAgents() {
    return !reinvitedIds.isEmpty() || streamErasableAgents().findAny().isPresent();
  }

  /** Returns the removed agents that must stay, so that they can join again with their backups. */
  public BitSet findReturningAgents(long nowMillis) {
    return reenrollments.findReturningAgents(
        nowMillis,
        id ->
            invitations.listPending(id).stream()
                .anyMatch(invitation -> nowMillis < invitation.expiresAtMillis()));
  }

  /**
   * Erases the id and the energy of each removed agent whose number is not in {@code listedAgents}.
   * The erasure of a home that was invited again is completed once that invitation is cancelled or
   * has expired at {@code nowMillis}. Returns the erased ids that are neither enrolled nor invited.
   */
  public Set<String> eraseRemovedHomes(BitSet listedAgents, long nowMillis) {
    invitations.removeExpired(nowMillis);
    reinvitedIds.addAll(eraseUnlistedAgents(listedAgents));
    Set<String> erasedIds = eraseInvitations(reinvitedIds);
    reinvitedIds.removeIf(id -> erasedIds.contains(id) || isEnrolled(id));
    return erasedIds;
  }

  private Set<String> eraseUnlistedAgents(BitSet listedAgents) {
    List<AgentRecord> agents =
        streamErasableAgents().filter(agent -> !listedAgents.get(agent.number())).toList();
    agents.stream().collect(Collectors.groupingBy(AgentRecord::host)).forEach(this::eraseAgents);
    agents.forEach(reenrollments::eraseAgent);
    return agents.stream().map(AgentRecord::id).collect(Collectors.toSet());
  }

  private Set<String> eraseInvitations(Set<String> ids) {
    invitations.eraseAgents(ids);
    return ids.stream()
        .filter(id -> !isEnrolled(id) && invitations.listPending(id).isEmpty())
        .collect(Collectors.toSet());
  }

  private Stream<AgentRecord> streamErasableAgents() {
    return removedAgents.stream()
        .mapToObj(this::getAgent)
        .filter(agent -> !agent.id().equals(AgentRecord.ERASED_ID));
  }

  /** An enrolled home's host has its agent's id as its name. */
  private void eraseAgents(int host, List<AgentRecord> agents) {
    HostEntry entry = hosts.getEntry(host);
    AgentTable table =
        entry
            .agents()
            .withErasedRows(
                agents.stream().mapToInt(agent -> agent.number() - entry.firstAgent()).toArray());
    HostRecord record =
        table.isErased()
            ? new HostRecord(host, AgentRecord.ERASED_ID, Optional.empty(), Optional.empty())
            : entry.host();
    hosts.replaceEntry(new HostEntry(record, entry.firstAgent(), table));
    indexAgents(hosts.getEntry(host));
  }

  /** Returns all agents that are not removed. */
  public Roster createRoster() {
    return createRoster(number -> false);
  }

  /** Returns the agents that are not removed, and those whose number {@code isRetained}. */
  public Roster createRoster(IntPredicate isRetained) {
    return selectRoster(number -> !isRemoved(number) || isRetained.test(number));
  }

  /** Returns the agents, removed or not, whose number {@code isIncluded}. */
  public Roster selectRoster(IntPredicate isIncluded) {
    List<Roster.Range> ranges = new ArrayList<>();
    for (int start = 0, end; start < nextAgent; start = end) {
      end = start + 1;
      if (isIncluded.test(start)) {
        while (end < nextAgent
            && hostsByAgent[end] == hostsByAgent[start]
            && isIncluded.test(end)) {
          end++;
        }
        Roster.appendAgents(ranges, start, end - start, hostsByAgent[start]);
      }
    }
    return new Roster(ranges);
  }

  /** Returns the agent with {@code number}, even if it is removed. */
  public AgentRecord getAgent(int number) {
    HostEntry entry = hosts.getEntry(getHostNumber(number));
    AgentTable agents = entry.agents();
    int index = number - entry.firstAgent();
    return new AgentRecord(
        number,
        agents.ids().get(index),
        entry.host().number(),
        agents.getPublicKey(index),
        agents.dailyWattHours()[index],
        agents.fallbackWatts());
  }

  /** Returns the host of the agent with {@code number}, even if it is removed. */
  public int getHostNumber(int number) {
    Reason.NOT_FOUND.require(
        number >= 0 && number < nextAgent, "agent number %d is not enrolled", number);
    return hostsByAgent[number];
  }

  public String getAgentId(int number) {
    return hosts.getAgentId(getHostNumber(number), number);
  }

  /** Returns the energy at which the runs of the ISO {@code date} count the agent's profile. */
  public long getDailyWattHours(int number, String date) {
    return reenrollments.getDailyWattHours(number, date, wattHoursByAgent[number]);
  }

  /** Returns the lowest {@code min_movers} that an agent is known to accept. */
  public int getMinMoversFloor(int number) {
    int floor = floorsByAgent[number];
    return floor == AgentTable.UNKNOWN_FLOOR ? TreeSettings.DEFAULT_MIN_MOVERS : floor;
  }

  public void setFloor(int host, int minMovers) {
    Reason.NOT_FOUND.require(findHost(host).isPresent(), "host number %d is not enrolled", host);
    Reason.INVALID.require(minMovers > 0, "the floor is %d, expected at least 1", minMovers);
    HostEntry entry = hosts.getEntry(host);
    hosts.replaceEntry(
        new HostEntry(entry.host(), entry.firstAgent(), entry.agents().withFloor(minMovers)));
    indexAgents(hosts.getEntry(host));
  }

  public int[] getFallbackWatts(int number) {
    return agentsWithFallback.get(number)
        ? hosts.getEntry(hostsByAgent[number]).agents().fallbackWatts()
        : NO_FALLBACK;
  }

  /** Returns the agent that is currently enrolled as {@code agentId}. */
  public Optional<AgentRecord> findAgent(String agentId) {
    return agentsById.findNumber(agentId).map(this::getAgent);
  }

  public boolean isEnrolled(String agentId) {
    return agentsById.findNumber(agentId).isPresent();
  }

  private boolean isEnrolledAs(int number, String agentId) {
    return !isRemoved(number) && getAgentId(number).equals(agentId);
  }

  private boolean hasKey(int host, String keyFingerprint) {
    return hosts.getEntry(host).host().keyFingerprint().equals(Optional.of(keyFingerprint));
  }

  /** Returns up to {@code limit} enrolled agents with numbers from {@code firstNumber}. */
  public List<AgentRecord> listAgents(int firstNumber, int limit) {
    return IntStream.range(firstNumber, nextAgent)
        .filter(number -> !removedAgents.get(number))
        .limit(limit)
        .mapToObj(this::getAgent)
        .toList();
  }

  /**
   * Returns the ascending agent numbers of {@code host}, including removed ones; none if it is
   * unknown.
   */
  public IntStream streamAgentNumbers(int host) {
    if (host < 0 || host >= hosts.getSize()) {
      return IntStream.empty();
    }
    return hosts.streamAgentNumbers(host);
  }

  public boolean isRevokedKey(String keyFingerprint) {
    return revokedKeys.contains(keyFingerprint);
  }

  public Stream<String> streamRevokedKeys() {
    return revokedKeys.stream();
  }

  public boolean isRemoved(int agentNumber) {
    return removedAgents.get(agentNumber);
  }

  /** Changes with the number of revoked TLS keys and the set of removed agents; 0 without any. */
  public int getRevocationHash() {
    return revokedKeys.size()
        + 31 * removedAgents.stream().reduce(0, (hash, agent) -> 31 * hash + agent + 1);
  }

  public int getAgentCount() {
    return nextAgent - removedAgents.cardinality();
  }

  public Optional<HostRecord> findHost(int number) {
    return number >= 0 && number < hosts.getSize()
        ? Optional.of(hosts.getEntry(number).host())
        : Optional.empty();
  }

  /** Returns the host for which the TLS key with {@code keyFingerprint} currently speaks. */
  public Optional<HostEntry> findHostByKey(String keyFingerprint) {
    return hostsByKey.findNumber(keyFingerprint).map(hosts::getEntry);
  }

  /** Like {@link #findHostByKey}, but refuses with {@code FORBIDDEN} if there is no such host. */
  public HostEntry getHostByKey(String keyFingerprint) {
    return findHostByKey(keyFingerprint)
        .orElseThrow(
            () ->
                new RefusedException(
                    Reason.FORBIDDEN,
                    "the TLS key is unknown or revoked; ask the operator for a replacement token"));
  }

  public InvitationStore getInvitations() {
    return invitations;
  }

  public CredentialStore getCredentials() {
    return credentials;
  }

  /** Returns the standalone gateways that are not removed, in number order. */
  public List<GatewayRecord> listGateways() {
    return gateways.listActive();
  }

  public ReplicaSet getReplicaSet() {
    return replicas;
  }

  private void addHost(RegistryCommand.AddHost command) {
    if (isKnownKey(command.keyFingerprint())) {
      return;
    }
    Checks.requireName("name", command.name());
    AgentTable agents = command.agents();
    Reason.INVALID.require(!agents.ids().isEmpty(), "host '%s' has no agents", command.name());
    Set<String> distinctIds = new HashSet<>();
    for (int index = 0; index < agents.ids().size(); index++) {
      validateAgent(agents.ids().get(index), agents.dailyWattHours()[index], false, distinctIds);
    }
    agents.ids().forEach(invitations::closeInvitations);
    agents.ids().forEach(reenrollments::recordEnrollment);
    HostRecord host =
        new HostRecord(
            hosts.getSize(),
            command.name(),
            command.address(),
            Optional.of(command.keyFingerprint()));
    insertHost(new HostEntry(host, nextAgent, agents));
  }

  private void indexAgents(HostEntry entry) {
    int first = entry.firstAgent();
    int end = entry.getEndAgent();
    if (end > hostsByAgent.length) {
      hostsByAgent = Arrays.copyOf(hostsByAgent, end + end / 2);
      wattHoursByAgent = Arrays.copyOf(wattHoursByAgent, hostsByAgent.length);
      floorsByAgent = Arrays.copyOf(floorsByAgent, hostsByAgent.length);
    }
    Arrays.fill(floorsByAgent, first, end, entry.agents().minMoversFloor());
    Arrays.fill(hostsByAgent, first, end, entry.host().number());
    System.arraycopy(entry.agents().dailyWattHours(), 0, wattHoursByAgent, first, end - first);
    agentsWithFallback.set(first, end, entry.agents().fallbackWatts().length > 0);
  }

  private void insertHost(HostEntry entry) {
    int host = entry.host().number();
    hosts.addEntry(entry);
    indexAgents(entry);
    entry.host().keyFingerprint().ifPresent(key -> hostsByKey.addNumber(key, host));
    for (String agentId : entry.agents().ids()) {
      if (!removedAgents.get(nextAgent)) {
        agentsById.addNumber(agentId, nextAgent);
      }
      nextAgent++;
    }
  }

  private void addInvitations(List<Invitation> requested, long nowMillis) {
    List<Invitation> added =
        requested.stream()
            .filter(
                invitation ->
                    invitation.expiresAtMillis() > nowMillis
                        && invitations.findInvitation(invitation.tokenHash()).isEmpty())
            .toList();
    Set<String> distinctIds = new HashSet<>();
    for (Invitation invitation : added) {
      validateAgent(
          invitation.agentId(),
          invitation.dailyWattHours(),
          invitation.replacesDevice(),
          distinctIds);
    }
    invitations.removeExpired(nowMillis);
    added.forEach(invitations::addInvitation);
  }

  private void redeemInvitation(
      RegistryCommand.Redeem command, long nowMillis, Collection<String> runDates) {
    String key = command.keyFingerprint();
    if (isKnownKey(key)) {
      return;
    }
    Invitation invitation = invitations.getPending(command.tokenHash(), nowMillis);
    String agentId = invitation.agentId();
    FallbackCurve.validate(command.fallbackWatts(), invitation.dailyWattHours());
    AgentTable agents =
        AgentTable.of(
                List.of(
                    new AgentTable.Row(agentId, command.publicKey(), invitation.dailyWattHours())))
            .withFallback(command.fallbackWatts())
            .withFloor(command.minMoversFloor());
    Optional<AgentRecord> previous = findAgent(agentId);
    Optional<AgentRecord> removed = findReenrollableAgent(agentId, command);
    if (removed.isPresent()) {
      if (removed.get().dailyWattHours() != invitation.dailyWattHours()) {
        reenrollments.retainEnergy(removed.get(), nowMillis, runDates);
      }
      reenrollAgent(removed.get(), agents.withFallback(removed.get().fallbackWatts()), command);
    } else if (previous.isPresent()
        && Arrays.equals(previous.get().publicKey(), command.publicKey())) {
      HostEntry entry = hosts.getEntry(previous.get().host());
      Reason.CONFLICT.require(
          entry.agents().ids().size() == 1,
          "agent '%s' shares host '%s' with other agents; enroll it with a new secret",
          agentId,
          entry.host().name());
      Reason.CONFLICT.require(
          command.fallbackWatts().length == 0
              || Arrays.equals(command.fallbackWatts(), previous.get().fallbackWatts()),
          "agent '%s' keeps its fallback curve; enroll it with a new secret to change that",
          agentId);
      replaceKey(entry.host(), command.address(), key);
      invitations.closeInvitations(agentId);
    } else {
      previous.ifPresent(this::removeAgent);
      addHost(new RegistryCommand.AddHost(agentId, command.address(), key, agents));
    }
  }

  /**
   * Returns the removed agent that has a host of its own, and the secret and curve of {@code
   * command}.
   */
  private Optional<AgentRecord> findReenrollableAgent(
      String agentId, RegistryCommand.Redeem command) {
    return reenrollments
        .findRemovedNumber(agentId)
        .map(this::getAgent)
        .filter(agent -> Arrays.equals(agent.publicKey(), command.publicKey()))
        .filter(agent -> hosts.streamAgentNumbers(agent.host()).count() == 1)
        .filter(
            agent ->
                command.fallbackWatts().length == 0
                    || Arrays.equals(command.fallbackWatts(), agent.fallbackWatts()));
  }

  private void reenrollAgent(AgentRecord agent, AgentTable table, RegistryCommand.Redeem command) {
    HostEntry entry = hosts.getEntry(agent.host());
    hosts.replaceEntry(
        new HostEntry(
            entry.host(), agent.number(), table.withFloor(entry.agents().minMoversFloor())));
    indexAgents(hosts.getEntry(agent.host()));
    replaceKey(entry.host(), command.address(), command.keyFingerprint());
    removedAgents.clear(agent.number());
    agentsById.addNumber(agent.id(), agent.number());
    reenrollments.recordEnrollment(agent.id());
    invitations.closeInvitations(agent.id());
  }

  private void rotateKey(String oldFingerprint, String newFingerprint) {
    if (!isKnownKey(newFingerprint)) {
      HostRecord host = getHostByKey(oldFingerprint).host();
      replaceKey(host, host.address(), newFingerprint);
    }
  }

  /** Keeps the host number, because the frozen rosters of existing runs refer to it. */
  private void replaceKey(HostRecord host, Optional<String> address, String keyFingerprint) {
    host.keyFingerprint().ifPresent(this::revokeKey);
    updateHost(host.number(), address, Optional.of(keyFingerprint));
    hostsByKey.addNumber(keyFingerprint, host.number());
  }

  private void removeAgent(AgentRecord agent) {
    if (isRemoved(agent.number())) {
      return;
    }
    removedAgents.set(agent.number());
    invitations.closeInvitations(agent.id());
    HostEntry entry = hosts.getEntry(agent.host());
    if (removedAgents.nextClearBit(entry.firstAgent()) >= entry.getEndAgent()) {
      entry.host().keyFingerprint().ifPresent(this::revokeKey);
    }
  }

  private void revokeKey(String keyFingerprint) {
    Optional<Integer> host = hostsByKey.findNumber(keyFingerprint);
    if (host.isPresent()) {
      revokedKeys.add(keyFingerprint);
      updateHost(host.get(), Optional.empty(), Optional.empty());
    } else if (gateways.hasKey(keyFingerprint)) {
      revokedKeys.add(keyFingerprint);
    }
  }

  private void updateHost(int number, Optional<String> address, Optional<String> keyFingerprint) {
    HostEntry entry = hosts.getEntry(number);
    HostRecord host = new HostRecord(number, entry.host().name(), address, keyFingerprint);
    hosts.replaceEntry(new HostEntry(host, entry.firstAgent(), entry.agents()));
  }

  private boolean isKnownKey(String keyFingerprint) {
    return hostsByKey.findNumber(keyFingerprint).isPresent()
        || revokedKeys.contains(keyFingerprint)
        || gateways.hasKey(keyFingerprint);
  }

  private void validateAgent(
      String id, long dailyWattHours, boolean replacesDevice, Set<String> distinctIds) {
    Checks.requireAgent(id, dailyWattHours);
    Reason.INVALID.require(distinctIds.add(id), "agent_id '%s' occurs twice", id);
    boolean isEnrolled = isEnrolled(id);
    Reason.NOT_FOUND.require(isEnrolled || !replacesDevice, "agent '%s' is not enrolled", id);
    Reason.CONFLICT.require(!isEnrolled || replacesDevice, "agent '%s' is already enrolled", id);
  }

  /** Includes removed hosts. */
  public int getHostCount() {
    return hosts.getSize();
  }
}
