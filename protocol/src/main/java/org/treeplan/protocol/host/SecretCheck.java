package org.treeplan.protocol.host;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;

/** Compares each agent's secret with the public key that the ledger has enrolled for it. */
final class SecretCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SecretCheck.class);
  private static final long RETRY_NANOS = 500_000_000;

  private final HostEnvironment environment;
  private final LedgerClient ledger;
  private final Executor background;
  private final List<AgentIdentity> identities;
  private final Set<Integer> mismatchedAgents = ConcurrentHashMap.newKeySet();
  private final List<Runnable> waitingActions = new ArrayList<>();
  private boolean isDone;

  SecretCheck(
      HostEnvironment environment,
      LedgerClient ledger,
      Executor background,
      List<AgentIdentity> identities) {
    this.environment = environment;
    this.ledger = ledger;
    this.background = background;
    this.identities = identities;
  }

  void start() {
    int[] numbers = identities.stream().mapToInt(AgentIdentity::getNumber).toArray();
    var unused =
        ledger
            .fetchPages(numbers, Query.GetAgents::new, Reply.Agents.class, Reply.Agents::agents)
            .whenComplete(
                (agents, failure) -> {
                  if (failure == null) {
                    compareKeys(agents);
                  } else {
                    environment.scheduler().schedule(RETRY_NANOS, this::start);
                  }
                });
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
    return !mismatchedAgents.contains(agentNumber);
  }

  private void compareKeys(List<Reply.PublicAgent> agents) {
    for (int index = 0; index < agents.size(); index++) {
      AgentIdentity identity = identities.get(index);
      byte[] enrolledKey = agents.get(index).publicKey();
      background.execute(
          () -> {
            if (!Arrays.equals(
                identity.computePublicKey(environment.cryptography()), enrolledKey)) {
              mismatchedAgents.add(identity.getNumber());
              LOG.error(
                  "The secret of agent number {} is not the enrolled one, so it takes part in no run. Restore host.json from a backup, or ask the operator for a replacement token",
                  identity.getNumber());
            }
          });
    }
    background.execute(
        () -> {
          isDone = true;
          waitingActions.forEach(Runnable::run);
          waitingActions.clear();
        });
  }
}
