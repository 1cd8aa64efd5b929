package org.treeplan.testkit.ledger;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.attendance.AgentCondition;
import org.treeplan.protocol.attendance.AttendanceUpdate;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenUpdate;

/** The commands of a run without homes. Every 50th agent stays at its standard profile. */
final class SyntheticRun {
  private static final int UNJOINED_INTERVAL = 50;
  private static final int WATTS_PER_AGENT = 400;

  private final RunSpec spec;
  private final int agentCount;
  private final long[] joinedTotal;
  private final SplittableRandom random = new SplittableRandom(1);
  private long roundId;

  SyntheticRun(RunSpec spec) {
    this.spec = spec;
    agentCount = spec.roster().getAgentCount();
    int slotCount = spec.request().getSlotCount();
    joinedTotal = new long[Aggregate.getWidth(slotCount)];
    Arrays.fill(joinedTotal, 0, slotCount, (long) WATTS_PER_AGENT * agentCount);
  }

  static String getAgentId(int index) {
    return "5414%014d".formatted(index);
  }

  /**
   * Returns the tokens of the next round, which replaces those of a random {@code share} of the
   * agents.
   */
  Command createTokens(double share) {
    long nonce = Token.computeNonce(spec.key(), ++roundId);
    BitSet agents = new BitSet();
    streamJoinedAgents().filter(agent -> random.nextDouble() < share).forEach(agents::set);
    long[] ciphertexts = random.longs(agents.cardinality()).toArray();
    long[] tags =
        Arrays.stream(ciphertexts)
            .map(ciphertext -> new Token(nonce, ciphertext, 0).withBlindedChecksum(0).tag())
            .toArray();
    return new Command.RecordTokens(
        spec.key(),
        0,
        roundId,
        roundId - 1,
        List.of(new TokenUpdate(nonce, agents, ciphertexts, tags)),
        false,
        Optional.empty());
  }

  Command createJoins() {
    return new Command.CommitJoins(
        spec.key(), 0, roundId, createContent(joinedTotal, 100L * WATTS_PER_AGENT * agentCount));
  }

  /** Returns a round that repeats the total of round 0, which includes the standard profiles. */
  Command createRound(long[] initialWatts) {
    return new Command.CommitRound(
        spec.key(),
        0,
        roundId,
        roundId - 1,
        createContent(Arrays.copyOf(initialWatts, joinedTotal.length), 0),
        (int) roundId,
        Optional.empty(),
        new byte[0],
        Optional.empty(),
        new BitSet());
  }

  Command createAttendance() {
    var change =
        new AttendanceUpdate.Change(
            AgentCondition.HAS_PLANS, "1.0.0", streamJoinedAgents().toArray());
    return new Command.RecordAttendance(
        spec.key(), new AttendanceUpdate(0, List.of(change), TreeHealth.UNKNOWN));
  }

  private IntStream streamJoinedAgents() {
    return IntStream.range(0, agentCount).filter(agent -> agent % UNJOINED_INTERVAL != 1);
  }

  private Command.RoundContent createContent(long[] total, long addedLimitWatts) {
    return new Command.RoundContent(
        total, -LinearChecksum.compute(joinedTotal), addedLimitWatts, ZoneTotals.NONE, new long[0]);
  }
}
