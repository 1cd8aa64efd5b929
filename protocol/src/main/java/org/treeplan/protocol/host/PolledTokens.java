package org.treeplan.protocol.host;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Function;
import org.treeplan.protocol.member.MemberPoll;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/**
 * The committed tokens that polls have told a host's agents in one run. They cost no query, and are
 * what the agents follow if the connection is lost during the search.
 */
final class PolledTokens {
  private final RunSpec spec;
  private final int[] agents;
  private final TokenTable tokens;

  /** By row of {@link #agents}: the round of its token, or -1 before its first poll. */
  private final int[] rounds;

  private int latestRound = -1;
  private final BitSet dayOnlyRows = new BitSet();
  private boolean includesLookahead;

  PolledTokens(RunSpec spec, int[] agents) {
    this.spec = spec;
    this.agents = agents;
    tokens = TokenTable.create(agents.length);
    rounds = new int[agents.length];
    Arrays.fill(rounds, -1);
  }

  /** Records that {@code token} is committed in {@code round} for the agent at {@code row}. */
  void recordToken(MemberPoll poll, int round, int row, Token token) {
    if (round > rounds[row]) {
      dayOnlyRows.set(row, poll.isDayOnly());
      rounds[row] = round;
      tokens.set(row, token);
      latestRound = Math.max(latestRound, round);
      includesLookahead = poll.request().includesLookahead();
    }
  }

  int getLatestRound() {
    return latestRound;
  }

  RunSpec getSpec() {
    return spec;
  }

  /**
   * Returns a function that combines the current tokens with the stored rounds, on any thread. An
   * agent that has missed the polls since a stored round keeps its token of that round.
   */
  Function<KnownRounds, KnownRound> captureRound(long timeMillis) {
    TokenTable captured = tokens.copy();
    int[] capturedRounds = rounds.clone();
    var confirmation = new KnownRound.Confirmation(latestRound, false, timeMillis, capturedRounds);
    BitSet capturedDayOnlyRows = (BitSet) dayOnlyRows.clone();
    RunRequest request = spec.request().withLookaheadIncluded(includesLookahead);
    return stored -> {
      Optional<KnownRound> earlier = stored.findRound(spec.key());
      Optional<KnownRound> fallback =
          earlier.or(() -> request.findBase().flatMap(stored::findRound));
      if (earlier
          .map(KnownRound::confirmation)
          .filter(known -> known.round() >= confirmation.round())
          .isPresent()) {
        return earlier.orElseThrow();
      }
      for (int row = 0; row < agents.length; row++) {
        if (fallback.isPresent() && capturedRounds[row] <= findStoredRound(earlier, agents[row])) {
          captured.set(row, fallback.get().findToken(agents[row]).orElse(Token.STANDARD_PROFILE));
          capturedDayOnlyRows.set(row, fallback.get().isDayOnly(agents[row]));
          // Round 0 of an amendment has the tokens of its base.
          capturedRounds[row] = earlier.isEmpty() ? 0 : findStoredRound(earlier, agents[row]);
        }
      }
      return new KnownRound(
          spec.key(),
          spec.id(),
          spec.openedAtMillis(),
          request,
          confirmation,
          fallback.map(KnownRound::totalWatts).orElse(new long[0]),
          agents,
          captured,
          fallback.map(KnownRound::initialTotalWatts).orElse(new long[0]),
          capturedDayOnlyRows);
    };
  }

  private static int findStoredRound(Optional<KnownRound> stored, int agent) {
    return stored.flatMap(round -> round.findRoundNumber(agent)).orElse(-1);
  }
}
