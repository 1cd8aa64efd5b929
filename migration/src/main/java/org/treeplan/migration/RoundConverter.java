package org.treeplan.migration;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.KnownRounds;
import org.treeplan.protocol.member.AgentHistory;

/** Converts what a host has learned about the runs of one date. */
public final class RoundConverter {
  private RoundConverter() {}

  public static KnownRounds convertRounds(org.treeplan.migration.frozen.host.KnownRounds stored) {
    KnownRounds rounds =
        new KnownRounds(
            List.of(), List.of(), stored.lostRounds().stream().map(lost -> lost.run()).toList());
    for (int age = stored.rounds().size() - 1; age >= 0; age--) {
      var round = stored.rounds().get(age);
      rounds =
          rounds
              .withRound(convertRound(round))
              .withHistories(
                  round.restoredPlans().stream()
                      .map(plan -> plan.backup())
                      .map(
                          backup ->
                              new AgentHistory(
                                  backup.agent(), List.of(), List.of(backup.ciphertext())))
                      .toList());
    }
    return rounds;
  }

  private static KnownRound convertRound(org.treeplan.migration.frozen.host.KnownRound round) {
    // Wire version 4 has also stored working tokens, which are of no round.
    int[] noRounds = new int[round.agents().length];
    Arrays.fill(noRounds, -1);
    KnownRound.Confirmation confirmation =
        round
            .confirmation()
            .map(known -> RecordMapper.mapRecord(known, KnownRound.Confirmation.class))
            .orElse(new KnownRound.Confirmation(0, false, round.openedAtMillis(), noRounds));
    var archive = new TokenArchive(round.agents().length);
    var tokens = archive.addRound(0, round.tokens());
    return RecordMapper.mapRecord(
        round,
        KnownRound.class,
        Map.of(
            "request",
            Format7Converter.convertRequest(RunConverter.convertRequest(round.request())),
            "confirmation",
            confirmation,
            "tokens",
            tokens,
            "dayOnlyRows",
            new BitSet(),
            "archive",
            Optional.of(archive.createArchive(round.request(), List.of()))));
  }
}
