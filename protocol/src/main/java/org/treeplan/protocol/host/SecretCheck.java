package org.treeplan.protocol.host;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;

/**
 * Compares each agent's secret with the public key that the ledger has enrolled for it, and learns
 * which agents are removed. Until the ledger answers, it uses the keys that an earlier process has
 * stored.
 */
final class SecretCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SecretCheck.class);
  private static final long RETRY_NANOS = 500_000_000;

  private final HostEnvironment environment;
  private final LedgerClient ledger;
  private final Executor background;
  private final FloorReporter floors;
  private final Map<Integer, AgentIdentity> identities;
  private final Map<Integer, Long> ownKeyPrefixes = new ConcurrentHashMap<>();
  private final List<Runnable> waitingActions = new ArrayList<>();
  private volatile EnrolledKeys enrolledKeys;
  private volatile Set<Integer> removedAgents = Set.of();
  private int revocationHash;
  private boolean isDone;
  private boolean hasBackups;

  SecretCheck(
      HostEnvironment environment,
      LedgerClient ledger,
      Executor background,
      Map<Integer, AgentIdentity> identities,
      FloorReporter floors) {
    this.floors = floors;
    this.environment = environment;
    this.ledger = ledger;
    this.background = background;
    this.identities = identities;
    enrolledKeys = environment.rounds().readEnrolledKeys();
  }

  void start() {
    int[] numbers = identities.keySet().stream().mapToInt(Integer::intValue).sorted().toArray();
    var unused =
        ledger
            .fetchPages(numbers, Query.GetAgents::new, Reply.Agents.class, Reply.Agents::agents)
            .whenComplete(
                (agents, failure) -> {
                  if (failure == null) {
                    agents.stream()
                        .findFirst()
                        .ifPresent(agent -> floors.compareFloor(agent.minMoversFloor()));
                    hasBackups = agents.stream().anyMatch(Reply.PublicAgent::hasBackups);
                    removedAgents =
                        agents.stream()
                            .filter(Reply.PublicAgent::isRemoved)
                            .map(Reply.PublicAgent::number)
                            .collect(Collectors.toSet());
                    compareKeys(
                        new EnrolledKeys(
                            numbers,
                            agents.stream()
                                .mapToLong(agent -> getPrefix(agent.publicKey()))
                                .toArray()));
                  } else {
                    environment.scheduler().schedule(RETRY_NANOS, this::start);
                  }
                });
  }

  /** A host whose only agent is removed has a revoked key, so it need not ask. */
  void compareRevocationHash(int hash) {
    if (hash != revocationHash && identities.size() > 1) {
      revocationHash = hash;
      start();
    }
  }

  /** Thread-safe. */
  boolean isRemoved(int agentNumber) {
    return removedAgents.contains(agentNumber);
  }

  /** Returns whether the ledger had a backup of any agent at the check. */
  boolean hasBackups() {
    return hasBackups;
  }

  void whenDone(Runnable action) {
    if (isDone) {
      action.run();
    } else {
      waitingActions.add(action);
    }
  }

  /** Thread-safe. */
  boolean hasEnrolledSecret(int agentNumber) {
    EnrolledKeys keys = enrolledKeys;
    int row = Arrays.binarySearch(keys.agents(), agentNumber);
    return row < 0 || keys.keyPrefixes()[row] == computeOwnKeyPrefix(agentNumber);
  }

  private long computeOwnKeyPrefix(int agentNumber) {
    AgentIdentity identity = Objects.requireNonNull(identities.get(agentNumber));
    return ownKeyPrefixes.computeIfAbsent(
        agentNumber, unused -> getPrefix(identity.computePublicKey(environment.cryptography())));
  }

  private static long getPrefix(byte[] publicKey) {
    return ByteBuffer.wrap(publicKey).getLong();
  }

  private void compareKeys(EnrolledKeys keys) {
    for (int row = 0; row < keys.agents().length; row++) {
      int agentNumber = keys.agents()[row];
      long enrolledPrefix = keys.keyPrefixes()[row];
      background.execute(
          () -> {
            if (computeOwnKeyPrefix(agentNumber) != enrolledPrefix) {
              LOG.error(
                  "The secret of agent number {} is not the enrolled one, so it takes part in no run. Restore host.json from a backup, or ask the operator for a replacement token",
                  agentNumber);
            }
          });
    }
    background.execute(
        () -> {
          if (!keys.hasContentOf(enrolledKeys)) {
            enrolledKeys = keys;
            environment.rounds().storeEnrolledKeys(keys);
          }
          isDone = true;
          waitingActions.forEach(Runnable::run);
          waitingActions.clear();
        });
  }
}
