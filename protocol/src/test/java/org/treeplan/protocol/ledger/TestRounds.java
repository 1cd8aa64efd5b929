package org.treeplan.protocol.ledger;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.TokenTable;

/** Rounds without checkpoints. */
final class TestRounds {
  private TestRounds() {}

  static long[] createTotal(long... watts) {
    return Arrays.copyOf(watts, Aggregate.getWidth(watts.length));
  }

  /** Returns a content without zones whose {@code total} matches {@code tokens}. */
  static Command.RoundContent createContent(long[] total, TokenTable tokens, long addedLimitWatts) {
    return new Command.RoundContent(
        total,
        tokens.sumBlindedChecksums() - LinearChecksum.compute(total),
        addedLimitWatts,
        ZoneTotals.NONE,
        new long[0]);
  }

  /** Assigns the whole total of {@code content} to the first zone of {@code spec}. */
  static Command.RoundContent splitByZone(
      RunSpec spec, TokenTable tokens, Command.RoundContent content) {
    if (spec.getGrid().isEmpty()) {
      return content;
    }
    List<long[]> totals =
        IntStream.range(0, spec.getGrid().getZoneCount())
            .mapToObj(zone -> zone == 0 ? content.total() : new long[content.total().length])
            .toList();
    return new Command.RoundContent(
        content.total(),
        content.blinding(),
        content.addedLimitWatts(),
        ZoneTotals.of(totals),
        RoundValidator.computeBlindings(spec, totals, tokens));
  }

  /** Returns the command that records every joined token of {@code tokens}. */
  static Command.RecordTokens createRecord(
      long run, int epoch, long id, long baseId, TokenTable tokens) {
    return new Command.RecordTokens(
        run,
        epoch,
        id,
        baseId,
        tokens.computeUpdates(TokenTable.create(tokens.getSize())),
        false,
        Optional.empty());
  }

  static Command.CommitRound createCommit(
      long run, int epoch, long id, long baseId, Command.RoundContent content) {
    return new Command.CommitRound(
        run,
        epoch,
        id,
        baseId,
        content,
        1,
        Optional.empty(),
        new byte[0],
        Optional.empty(),
        new BitSet());
  }
}
