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
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenUpdate;

/** The commands of a run without homes. Every 50th agent stays at its standard profile. */
final class SyntheticRun {
  private static final int UNJOINED_INTERVAL = 50;
  private static final int WATTS_PER_AGENT = 400;

  private final RunSpec spec;
  private final int agentCount;
  private final SplittableRandom random;
  private long roundId;
  private long joinedBlinding;

  SyntheticRun(RunSpec spec) {
    this.spec = spec;
    agentCount = spec.roster().getAgentCount();
    random = new SplittableRandom(spec.key());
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
    streamJoinedAgents()
        .filter(agent -> agent == 0 || random.nextDouble() < share)
        .forEach(agents::set);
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
    int slotCount = spec.request().getSlotCount();
    long zoneWatts = (long) WATTS_PER_AGENT * agentCount / spec.getGrid().getZoneCount();
    List<long[]> totals =
        IntStream.range(0, spec.getGrid().getZoneCount())
            .mapToObj(
                zone ->
                    Arrays.copyOf(
                        random.longs(slotCount, zoneWatts, 2 * zoneWatts).toArray(),
                        Aggregate.getWidth(slotCount)))
            .toList();
    long[] blindings = totals.stream().mapToLong(total -> -LinearChecksum.compute(total)).toArray();
    joinedBlinding = Arrays.stream(blindings).sum();
    return new Command.CommitJoins(
        spec.key(),
        0,
        roundId,
        createContent(totals, blindings, 100L * WATTS_PER_AGENT * agentCount));
  }

  /** Returns a round that lowers the totals of {@code base} in a {@code share} of the zones. */
  Command createRound(RoundProposal base, double share) {
    List<long[]> totals = base.zoneTotals().splitTotal(base.total());
    long[] blindings =
        spec.getGrid().isEmpty() ? new long[] {base.blinding()} : base.zoneBlindings().clone();
    for (int zone = 0; zone < totals.size(); zone++) {
      if (random.nextDouble() < share) {
        long[] change =
            Arrays.copyOf(
                random.longs(spec.request().getSlotCount(), -300, 0).toArray(),
                base.total().length);
        Aggregate.add(totals.get(zone), change);
        blindings[zone] -= LinearChecksum.compute(change);
      }
    }
    return createRound(totals, blindings);
  }

  /**
   * Returns a round that repeats round 0 of a run without a grid, including the standard profiles.
   */
  Command createRound(long[] initialWatts) {
    long[] total = Arrays.copyOf(initialWatts, Aggregate.getWidth(initialWatts.length));
    return createRound(List.of(total), new long[] {joinedBlinding});
  }

  private Command createRound(List<long[]> totals, long[] blindings) {
    return new Command.CommitRound(
        spec.key(),
        0,
        roundId,
        roundId - 1,
        createContent(totals, blindings, 0),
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

  private Command.RoundContent createContent(
      List<long[]> totals, long[] blindings, long addedLimitWatts) {
    return new Command.RoundContent(
        Aggregate.sum(totals),
        Arrays.stream(blindings).sum(),
        addedLimitWatts,
        spec.runGrid().packTotals(totals),
        spec.getGrid().isEmpty() ? new long[0] : blindings);
  }
}
