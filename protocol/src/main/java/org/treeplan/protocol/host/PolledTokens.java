package org.treeplan.protocol.host;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.Signal;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/**
 * The working tokens of a host's agents in one run. An agent that stops answering stays at its
 * working token, which the next round commits.
 */
final class PolledTokens {
  private final RunSpec spec;
  private final int[] agents;
  private final TokenTable tokens;
  private final Consumer<Supplier<KnownRound>> onMove;

  /** {@code onMove} is called after each poll that may change the tokens. */
  PolledTokens(RunSpec spec, int[] agents, Consumer<Supplier<KnownRound>> onMove) {
    this.spec = spec;
    this.agents = agents;
    this.onMove = onMove;
    tokens = TokenTable.create(agents.length);
  }

  void recordToken(int row, Token token) {
    tokens.set(row, token);
  }

  /** A roll call changes no token, so it is not reported. */
  void recordPoll(Poll poll) {
    if (poll.hasRounds() && poll.kind() != IterationKind.ROLL_CALL) {
      onMove.accept(() -> createRound(poll));
    }
  }

  private KnownRound createRound(Poll poll) {
    float[] forecast = poll.signal().map(Signal::forecast).orElse(new float[0]);
    return new KnownRound(
        spec.key(),
        spec.id(),
        spec.openedAtMillis(),
        spec.request().withLookaheadIncluded(poll.grant().grant().includesLookahead()),
        Optional.empty(),
        IntStream.range(0, forecast.length).mapToLong(slot -> (long) forecast[slot]).toArray(),
        agents,
        tokens.copy(),
        List.of(),
        new long[0]);
  }
}
