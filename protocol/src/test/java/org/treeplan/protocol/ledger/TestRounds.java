package org.treeplan.protocol.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.TokenTable;

/** Rounds without offsets, certificates or checkpoints. */
final class TestRounds {
  private TestRounds() {}

  static long[] createTotal(long... watts) {
    return Arrays.copyOf(watts, Aggregate.getWidth(watts.length));
  }

  /** Returns a content without zones whose {@code total} matches {@code tokens}. */
  static Command.RoundContent createContent(long[] total, TokenTable tokens, long addedLimitWatts) {
    long blindedChecksum =
        IntStream.range(0, tokens.getSize())
            .mapToLong(index -> tokens.get(index).getBlindedChecksum())
            .sum();
    return new Command.RoundContent(
        total,
        blindedChecksum - LinearChecksum.compute(total),
        tokens.computeUpdates(TokenTable.create(tokens.getSize())),
        addedLimitWatts,
        ZoneTotals.NONE,
        new long[0],
        ZoneTotals.NONE);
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
        content.updates(),
        content.addedLimitWatts(),
        ZoneTotals.of(totals),
        RoundValidator.computeBlindings(spec, totals, tokens),
        ZoneTotals.NONE);
  }

  static Command.CommitRound createCommit(
      long run, int epoch, long id, long baseId, Command.RoundContent content) {
    return new Command.CommitRound(
        run, epoch, id, baseId, content, 1, Optional.empty(), new byte[0], Optional.empty());
  }
}
