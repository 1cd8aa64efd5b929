package org.treeplan.testkit.simulation.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.treeplan.protocol.crypto.SplitMix;
import org.treeplan.protocol.token.Token;

/** The plan of every token that an agent has sent, in 12 bytes per token. */
final class TokenMap {
  private final long[][] idsByAgent;
  private final List<List<CountedPlan>> plansByAgent;

  TokenMap(int agentCount) {
    idsByAgent = new long[agentCount][0];
    plansByAgent = Stream.<List<CountedPlan>>generate(ArrayList::new).limit(agentCount).toList();
  }

  void put(int agent, Token token, CountedPlan plan) {
    List<CountedPlan> plans = plansByAgent.get(agent);
    if (plans.size() == idsByAgent[agent].length) {
      idsByAgent[agent] = Arrays.copyOf(idsByAgent[agent], 2 * plans.size() + 8);
    }
    idsByAgent[agent][plans.size()] = computeId(token);
    plans.add(plan);
  }

  Optional<CountedPlan> find(int agent, Token token) {
    List<CountedPlan> plans = plansByAgent.get(agent);
    long id = computeId(token);
    for (int index = plans.size() - 1; index >= 0; index--) {
      if (idsByAgent[agent][index] == id) {
        return Optional.of(plans.get(index));
      }
    }
    return Optional.empty();
  }

  private static long computeId(Token token) {
    return SplitMix.mix(token.ciphertext(), token.nonce());
  }
}
