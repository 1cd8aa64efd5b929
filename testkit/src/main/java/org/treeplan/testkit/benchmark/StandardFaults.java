package org.treeplan.testkit.benchmark;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.node.fault.AgentFaultInjector;
import org.treeplan.node.fault.RandomDelay;
import org.treeplan.node.ledgerapi.RunView;

/**
 * A changing 1% of the agents is delayed by 0.2 to 5 s, and 1% is offline from the start. At random
 * times early in the optimization, another 1% goes offline, a child of the root is killed, and the
 * root is paused.
 */
public final class StandardFaults implements FaultSchedule {
  private static final int INJECTION_WINDOW_MILLIS = 400;
  private static final int ROOT_PAUSE_MILLIS = 5000;

  private enum Event {
    OUTAGE,
    KILL_ROOT_CHILD,
    PAUSE_ROOT
  }

  private final ClusterClient cluster;
  private final Random random;
  private final RandomDelay stragglers;
  private final Set<String> offlineIds;
  private final List<String> outageIds;
  private final Map<Event, Integer> pendingEventMillis = new TreeMap<>();
  private final Map<String, Instant> pauseEndById = new HashMap<>();
  private final Map<String, Object> bodiesByHost = new HashMap<>();

  private Map<String, Integer> delayMillisById = Map.of();
  private Set<String> absentIds = Set.of();

  public StandardFaults(ClusterClient cluster, List<String> agentIds, long seed) {
    this.cluster = cluster;
    random = new Random(seed);
    stragglers = new RandomDelay(0.01, 200, 5000, seed);
    List<String> shuffledIds = new ArrayList<>(agentIds);
    Collections.shuffle(shuffledIds, random);
    int onePercent = agentIds.size() / 100;
    offlineIds = new HashSet<>(shuffledIds.subList(0, onePercent));
    outageIds = shuffledIds.subList(onePercent, 2 * onePercent);
    for (Event event : Event.values()) {
      pendingEventMillis.put(event, random.nextInt(INJECTION_WINDOW_MILLIS));
    }
  }

  /** Adds agents that are always slow, and injects the current faults. */
  public void setDelays(Map<String, Integer> millisById) {
    delayMillisById = millisById;
    sendRequests(this::createRequest);
  }

  /** Replaces the agents that are offline for a while. */
  public void setOutage(Set<String> agentIds) {
    if (!agentIds.equals(absentIds)) {
      absentIds = agentIds;
      sendRequests(this::createRequest);
    }
  }

  /** Returns whether {@code agentId} has been killed or paused. */
  public boolean affectsAgent(String agentId) {
    return offlineIds.contains(agentId) || pauseEndById.containsKey(agentId);
  }

  public boolean hasPendingFaults() {
    return !pendingEventMillis.isEmpty();
  }

  @Override
  public void injectInitialFaults() {
    sendRequests(this::createRequest);
  }

  @Override
  public void injectDueFaults(RunView status) {
    injectDueFaults(
        status.tree().rootAgentId(),
        status.tree().rootChildAgentIds(),
        Objects.requireNonNull(status.startedAt()).toInstant());
  }

  /** Injects the faults that are due, counted from {@code start}. */
  void injectDueFaults(@Nullable String rootId, List<String> childIds, Instant start) {
    long elapsedMillis = Duration.between(start, Instant.now()).toMillis();
    List<Event> dueEvents =
        pendingEventMillis.entrySet().stream()
            .filter(entry -> entry.getValue() <= elapsedMillis)
            .map(Map.Entry::getKey)
            .toList();
    if (dueEvents.isEmpty() || rootId == null || childIds.isEmpty()) {
      return;
    }
    for (Event event : dueEvents) {
      pendingEventMillis.remove(event);
      switch (event) {
        case OUTAGE -> offlineIds.addAll(outageIds);
        case KILL_ROOT_CHILD -> offlineIds.add(childIds.get(random.nextInt(childIds.size())));
        case PAUSE_ROOT -> pauseEndById.put(rootId, Instant.now().plusMillis(ROOT_PAUSE_MILLIS));
      }
    }
    sendRequests(this::createRequest);
  }

  @Override
  public void clearFaults() {
    if (hasPendingFaults()) {
      throw new IllegalStateException(
          "the run was final before the faults " + pendingEventMillis.keySet() + " were injected");
    }
    sendRequests(host -> Map.of());
  }

  @Override
  public Set<String> getOfflineAgentIds() {
    return offlineIds;
  }

  private AgentFaultInjector.Request createRequest(ProcessEntry host) {
    List<String> ids = Objects.requireNonNull(host.agentIds());
    Map<String, Integer> pausedMillis = new HashMap<>();
    pauseEndById.forEach(
        (id, end) ->
            pausedMillis.put(
                id, (int) Math.max(0, Duration.between(Instant.now(), end).toMillis())));
    pausedMillis.keySet().retainAll(ids);
    return new AgentFaultInjector.Request(
        ids.stream().filter(id -> offlineIds.contains(id) || absentIds.contains(id)).toList(),
        pausedMillis,
        ids.stream()
            .filter(delayMillisById::containsKey)
            .collect(Collectors.toMap(id -> id, id -> delayMillisById.getOrDefault(id, 0))),
        stragglers);
  }

  /** Calls only the hosts whose faults change, so that a fault is on time among 1,000 hosts. */
  private void sendRequests(Function<ProcessEntry, Object> createBody) {
    List<ProcessEntry> changedHosts = new ArrayList<>();
    for (ProcessEntry host : cluster.getManifest().listProcesses(ClusterManifest.Role.HOST)) {
      Object body = createBody.apply(host);
      if (!body.equals(bodiesByHost.put(host.name(), body))) {
        changedHosts.add(host);
      }
    }
    cluster.callHosts(
        changedHosts,
        (host, client) ->
            client.sendRequest("PUT", "/v1/faults/agents", bodiesByHost.get(host.name())));
  }
}
