package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/** Agent {@code a} of 90 is on feeder {@code a % 3}, and the first 60 join. */
class LedgerGridTest {
  private static final int AGENT_COUNT = 90;
  private static final int JOINED_COUNT = 60;
  private static final long LIMIT_WATTS = 2_600;

  private LedgerState state = new LedgerState(TestRegistries.createRegistry(240), 4);
  private RunSpec spec;
  private long roundId;

  @BeforeEach
  void commitRoundZero() {
    setGrid(agent -> agent % 3, LIMIT_WATTS);
    openRun(createRequest(1));
    apply(new Command.ClaimEpoch(spec.key(), 0, 5, 11));
    List<long[]> joins = createTotals(3000, 1000, 1000, 2000, 0, 2000);
    assertThat(apply(new Command.CommitJoins(spec.key(), 1, 1, createContent(joins, joins))))
        .isEqualTo(new Reply.Done());
  }

  @Test
  void completesEachZoneWithItsStandardProfiles() {
    assertThat(sumProfiles(0)[0]).isPositive();
    assertThat(getBaseline().listZoneTotals())
        .containsExactlyElementsOf(addProfiles(createTotals(3000, 1000, 1000, 2000, 0, 2000)));
    assertThat(getBaseline().zoneBlindings()).containsExactly(100, 101, 102);
  }

  @Test
  void acceptsAHigherPeakThatMeetsALimit() {
    assertThat(commitRound(2000, 2000, 1000, 2000, 0, 2000)).isEqualTo(new Reply.Done());
  }

  @Test
  void refusesALowerPeakThatExceedsALimitFurther() {
    assertThat(commitRound(3400, 600, 1000, 2000, 0, 2000)).asString().contains("cost is worse");
  }

  @Test
  void refusesLoadInTheWrongZone() {
    assertThat(
            commitRound(
                createContent(
                    addProfiles(createTotals(2000, 1000, 2000, 2000, 0, 2000)),
                    createTotals(3000, 1000, 1000, 2000, 0, 2000))))
        .asString()
        .contains("checksums");
  }

  @Test
  void refusesZoneTotalsThatAreMissingOrHaveAnotherSum() {
    List<long[]> plans = createTotals(2000, 2000, 1000, 2000, 0, 2000);
    Command.RoundContent valid = createContent(addProfiles(plans), plans);
    assertThat(
            commitRound(TestRounds.createContent(valid.total(), TokenTable.create(AGENT_COUNT), 0)))
        .asString()
        .contains("3 zones");
    valid.total()[0]--;
    assertThat(commitRound(valid)).asString().contains("not the sum of the zone totals");
  }

  @Test
  void keepsTheZonesAndTakesNewLimitsInAnAmendmentAcrossSnapshots() throws IOException {
    List<long[]> expected = getBaseline().listZoneTotals();
    setGrid(agent -> agent == 0 ? 1 : agent % 3, 3_000);
    assertThat(state.getRun(spec.id()).runGrid().grid()).isEqualTo(spec.getGrid());
    reloadSnapshot();
    openAmendment();
    reloadSnapshot();

    assertThat(spec.getZone(0)).isZero();
    assertThat(spec.getGrid().nodes()).extracting(Grid.Node::importLimitWatts).containsOnly(3_000L);
    assertThat(getBaseline().listZoneTotals()).containsExactlyElementsOf(expected);
  }

  @Test
  void addsAnUnassignedNewHomeToAZoneInAnAmendment() {
    List<long[]> expected = getBaseline().listZoneTotals();
    apply(new Command.Administer(TestRegistries.createHost(3, 1, 240)));
    openAmendment();

    assertThat(spec.runGrid().omittedNodeIds()).isEmpty();
    assertThat(spec.runGrid().zoneSizes()).containsExactly(31, 30, 30);
    assertThat(spec.runGrid().coverage().foreignCounts()).containsExactly(1, 0, 0);
    Aggregate.add(
        expected.get(0), state.sumStandardProfiles(spec.key(), IntStream.of(AGENT_COUNT)));
    assertThat(getBaseline().listZoneTotals()).containsExactlyElementsOf(expected);
  }

  private void reloadSnapshot() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    state.captureSnapshot().writeTo(bytes);
    state = new LedgerState(TestRegistries.createRegistry(0), 4);
    state.readSnapshot(new ByteArrayInputStream(bytes.toByteArray()));
  }

  private void setGrid(IntUnaryOperator feeders, long limitWatts) {
    List<GridDefinition.Entry> entries =
        IntStream.range(0, 3)
            .mapToObj(
                feeder ->
                    new GridDefinition.Entry(
                        new Grid.Node("feeder" + feeder, Grid.NO_NODE, limitWatts, limitWatts),
                        IntStream.range(0, AGENT_COUNT)
                            .filter(agent -> feeders.applyAsInt(agent) == feeder)
                            .mapToObj(agent -> "home" + agent)
                            .toList()))
            .toList();
    apply(
        new Command.Reconfigure(
            state.getRevision(),
            List.of(),
            List.of(),
            Optional.of(new GridDefinition(entries, 30))));
  }

  private void openAmendment() {
    apply(new Command.FinalizeRun(spec.key(), 1));
    openRun(createRequest(2).withAmendment(Amendment.REQUESTED));
  }

  private void openRun(RunRequest request) {
    String id = ((Reply.Opened) apply(new Command.OpenRun(request))).id();
    spec = state.readRuns(runs -> runs.getById(id).getSpec());
  }

  private static RunRequest createRequest(long nonce) {
    return new RunRequest(
        nonce,
        "2027-01-12",
        "UTC",
        0,
        900,
        StandardProfile.createShape(2),
        500_000,
        1_000_000,
        true,
        TreeSettings.create(4, 512, 4, 1),
        SearchSettings.create(Objective.of("peak")));
  }

  private RoundProposal getBaseline() {
    return state.getHead(spec.key()).baseline().round();
  }

  private Reply commitRound(long... watts) {
    return commitRound(createContent(addProfiles(createTotals(watts)), createTotals(watts)));
  }

  private Reply commitRound(Command.RoundContent content) {
    return apply(TestRounds.createCommit(spec.key(), 1, roundId, 1, content));
  }

  /**
   * Returns a round with {@code totals}, and records tokens that match the zones' sums of {@code
   * plans}.
   */
  private Command.RoundContent createContent(List<long[]> totals, List<long[]> plans) {
    long[] blindings = {100, 101, 102};
    TokenTable tokens = TokenTable.create(AGENT_COUNT);
    roundId++;
    for (int agent = 0; agent < JOINED_COUNT; agent++) {
      long checksum = agent < 3 ? LinearChecksum.compute(plans.get(agent)) + blindings[agent] : 0;
      tokens.set(agent, new Token(roundId, 1, 0).withBlindedChecksum(checksum));
    }
    apply(TestRounds.createRecord(spec.key(), 1, roundId, roundId == 1 ? 0 : 1, tokens));
    return new Command.RoundContent(
        Aggregate.sum(totals),
        Arrays.stream(blindings).sum(),
        100_000,
        ZoneTotals.of(totals),
        blindings);
  }

  /** Returns three zone totals of two slots each. */
  private static List<long[]> createTotals(long... watts) {
    return IntStream.range(0, 3)
        .mapToObj(
            zone ->
                Arrays.copyOf(
                    Arrays.copyOfRange(watts, 2 * zone, 2 * zone + 2), Aggregate.getWidth(2)))
        .toList();
  }

  private List<long[]> addProfiles(List<long[]> plans) {
    return IntStream.range(0, 3)
        .mapToObj(zone -> Aggregate.sum(List.of(plans.get(zone), sumProfiles(zone))))
        .toList();
  }

  private long[] sumProfiles(int zone) {
    return state.sumStandardProfiles(
        spec.key(), IntStream.range(JOINED_COUNT, AGENT_COUNT).filter(agent -> agent % 3 == zone));
  }

  private Reply apply(Command command) {
    return LedgerFormat.REPLY.decode(state.apply(LedgerFormat.encodeCommand(command), 1_000));
  }
}
