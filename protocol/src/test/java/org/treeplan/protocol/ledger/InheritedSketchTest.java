package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.ledger.TestLedger.DATE;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.privacy.PublicationGuard;
import org.treeplan.protocol.privacy.SelectionSketch;
import org.treeplan.protocol.root.RootCheckpoint;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.schema.Codec;

/** What a later run knows about the totals that its date has revealed. */
class InheritedSketchTest {
  private static final Codec<RootCheckpoint> CHECKPOINT = Codec.of(RootCheckpoint.class);

  private final TestLedger ledger = new TestLedger();

  @Test
  void startsFromNoShiftsAfterAFreshRunWithoutARound() {
    completeRun(createSketches(5));
    ledger.finalizeRun(ledger.openRun(ledger.createFreshRequest(DATE, TestLedger.MIN_MOVERS)));

    RoleTask.Baseline baseline = openAmendment();

    assertThat(readSketches(baseline)).isEmpty();
    assertGuard(baseline, createSketches(5));
  }

  @Test
  void addsTheSketchesOfMergedZonesByTotal() {
    ledger.setFeeders(0, 1);
    completeRun(createSketches(1, 10), createSketches(2, 10), createSketches(2, 30));
    ledger.setFeeders();

    RoleTask.Baseline baseline = openAmendment();

    assertThat(readSketches(baseline)).isEqualTo(createSketches(32));
    assertGuard(baseline, createSketches(32, 12, 11, 0));
  }

  @Test
  void addsTheSketchesOfMergedZonesOfLedgerFormat5() {
    ledger.formatVersion = 5;
    ledger.setFeeders(0, 1);
    completeRun(createSketches(1, 10), createSketches(2, 10), createSketches(2, 30));
    ledger.formatVersion = LedgerFormat.VERSION;
    ledger.setFeeders();

    assertThat(openAmendment().guard().zones().get(0).sketches()).contains(11, 12, 32);
  }

  @Test
  void refusesToMergeZonesOfLedgerFormat5WithTooManyCombinations() {
    ledger.formatVersion = 5;
    ledger.setFeeders(0, 1);
    completeRun(
        LongStream.rangeClosed(1, 30)
            .mapToObj(round -> createSketches(round, 100 * round))
            .toArray(long[][]::new));
    ledger.formatVersion = LedgerFormat.VERSION;
    ledger.finalizeRun(ledger.openRun(ledger.createRequest(DATE)));

    ledger.setFeeders();
    ledger.assertRefused(new Command.OpenRun(ledger.createRequest(DATE)), "merges zones");

    ledger.setFeeders(1, 0);
    assertThat(openAmendment().guard().zones().get(1).sketches()).contains(1, 30);
  }

  @Test
  void keepsEachSketchWithItsRenumberedZone() {
    ledger.setFeeders(0, 1);
    completeRun(createSketches(1, 10), createSketches(2, 10));
    ledger.setFeeders(1, 0);

    RoleTask.Baseline baseline = openAmendment();

    assertThat(readSketches(baseline)).isEqualTo(createSketches(10, 2));
    assertGuard(baseline, createSketches(10), createSketches(2, 1));
  }

  @Test
  void keepsTheSketchOfACancelledFreshRunWithMergedZones() {
    ledger.setFeeders(0, 1);
    ledger.completeFirstRun(ledger.createRequest(DATE), 9, 9, 9, 9);
    ledger.setFeeders();
    long key =
        ledger.openRun(ledger.createFreshRequest(DATE, TestLedger.MIN_MOVERS)).getSpec().key();
    ledger.execute(new Command.RecordSketches(key, 0, createSketches(7)));
    ledger.advanceClock(Duration.ofHours(1));
    ledger.execute(new Command.FinalizeIfDue(key));

    assertThat(ledger.state.isCancelled(DATE + "-2")).isTrue();
    assertGuard(openAmendment(), createSketches(7, 0));
  }

  /** Completes a run that reveals {@code totals} in turn, and commits the last. */
  private void completeRun(long[]... totals) {
    RunRecord opened = ledger.openRun(ledger.createRequest(DATE));
    if (opened.getSpec().getGrid().isEmpty()) {
      ledger.completeFirstRun(opened.getRequest(), 9, 9, 9, 9);
    } else {
      ledger.finalizeRun(opened);
    }
    RunRecord run = ledger.openRun(ledger.createRequest(DATE));
    long key = run.getSpec().key();
    for (long[] sketches : totals) {
      ledger.execute(new Command.RecordSketches(key, 0, sketches));
    }
    RoundProposal round = run.getHead().baseline().round();
    var content =
        new Command.RoundContent(
            round.total(),
            round.blinding(),
            List.of(),
            0,
            round.zoneTotals(),
            round.zoneBlindings(),
            ZoneTotals.NONE);
    byte[] checkpoint =
        CHECKPOINT.encode(
            new RootCheckpoint(
                CHECKPOINT.decode(new byte[0]).search(), totals[totals.length - 1], new long[0]));
    ledger.execute(
        new Command.CommitRound(
            key, 0, 1, 0, content, 1, Optional.empty(), checkpoint, Optional.empty()));
    ledger.finalizeRun(run);
  }

  private RoleTask.Baseline openAmendment() {
    return ledger.openRun(ledger.createRequest(DATE)).getHead().baseline();
  }

  private static void assertGuard(RoleTask.Baseline baseline, long[]... expectedZones) {
    assertThat(baseline.guard().zones())
        .extracting(PublicationGuard.Zone::sketches)
        .containsExactly(expectedZones);
  }

  private static long[] readSketches(RoleTask.Baseline baseline) {
    return CHECKPOINT.decode(baseline.round().checkpoint()).sketches();
  }

  private static long[] createSketches(long... words) {
    return Arrays.stream(words)
        .flatMap(word -> LongStream.generate(() -> word).limit(SelectionSketch.WIDTH))
        .toArray();
  }
}
