package org.treeplan.migration;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.migration.frozen.run.EarlierTokens;
import org.treeplan.migration.frozen.run.RunRequest;
import org.treeplan.migration.frozen.run.StoredSchema;
import org.treeplan.migration.frozen.run.Token;
import org.treeplan.migration.frozen.run.TokenTable;
import org.treeplan.protocol.member.ArchivedToken;
import org.treeplan.protocol.run.RunArchive;
import org.treeplan.protocol.schema.Codec;

/**
 * Carries the tokens of an earlier release through the current ledger, which cannot convert them
 * because only their agents can read them. Most of a token fits into a current one, so the ledger
 * keeps it by round and for the usual time. The rest is in the run's {@link RunArchive}.
 *
 * <pre>
 * nonce:      | iteration (55 bits) | encrypted plan index (8 bits) | 1 |
 * ciphertext: | digest of the plan set |
 * </pre>
 */
final class TokenArchive {
  /** {@code frozenSlotCounts} are those of the run's {@link EarlierTokens}. */
  record Header(RunRequest request, int[] frozenSlotCounts) {}

  /**
   * One agent's part.
   *
   * @param anchors the values of {@link Token#anchor}, each from the round in {@code anchorRounds}
   * @param earlierTokens one per element of {@link Header#frozenSlotCounts}
   * @param addedByRun the indexes of those whose run has added the agent to the roster
   */
  record Row(int[] anchorRounds, long[] anchors, TokenTable earlierTokens, BitSet addedByRun) {
    long getAnchor(int round) {
      int count = (int) Arrays.stream(anchorRounds).filter(first -> first <= round).count();
      return count == 0 ? 0 : anchors[count - 1];
    }
  }

  /** A token as the earlier release stored it. {@code earlierTokens} have only its agent's row. */
  record Restored(RunRequest request, Token token, List<EarlierTokens> earlierTokens) {}

  private static final Codec<Header> HEADER = StoredSchema.createCodec(Header.class);
  private static final Codec<Row> ROW = StoredSchema.createCodec(Row.class);
  private static final int ITERATION_SHIFT = Byte.SIZE + 1;

  private final int[][] anchorRounds;
  private final long[][] anchors;

  TokenArchive(int agentCount) {
    anchorRounds = new int[agentCount][0];
    anchors = new long[agentCount][0];
  }

  /**
   * Returns the current form of the tokens of {@code round}. Call it in the order of the rounds.
   */
  org.treeplan.protocol.token.TokenTable addRound(int round, TokenTable tokens) {
    long[] nonces = new long[tokens.getSize()];
    for (int index = 0; index < nonces.length; index++) {
      Token token = tokens.get(index);
      if (token.isJoined()) {
        nonces[index] =
            token.iteration() << ITERATION_SHIFT | Byte.toUnsignedLong(token.ciphertext()) << 1 | 1;
      }
      int count = anchors[index].length;
      if (token.anchor() != (count == 0 ? 0 : anchors[index][count - 1])) {
        anchorRounds[index] = Arrays.copyOf(anchorRounds[index], count + 1);
        anchorRounds[index][count] = round;
        anchors[index] = Arrays.copyOf(anchors[index], count + 1);
        anchors[index][count] = token.anchor();
      }
    }
    return new org.treeplan.protocol.token.TokenTable(nonces, tokens.digests(), new long[0]);
  }

  RunArchive createArchive(RunRequest request, List<EarlierTokens> earlierTokens) {
    List<byte[]> rows = new ArrayList<>();
    for (int index = 0; index < anchors.length; index++) {
      TokenTable earlier = TokenTable.create(earlierTokens.size());
      BitSet addedByRun = new BitSet();
      for (int age = 0; age < earlierTokens.size(); age++) {
        earlier.set(age, earlierTokens.get(age).tokens().get(index));
        addedByRun.set(age, earlierTokens.get(age).addedRows().get(index));
      }

      rows.add(
          ROW.encode(
              new Row(anchorRounds[index], anchors[index], earlier.withoutTags(), addedByRun)));
    }
    int[] frozenSlotCounts =
        earlierTokens.stream().mapToInt(EarlierTokens::frozenSlotCount).toArray();
    return RunArchive.create(HEADER.encode(new Header(request, frozenSlotCounts)), rows);
  }

  static Restored restoreToken(ArchivedToken archived) {
    Header header = HEADER.decode(archived.archive().header());
    Row row = ROW.decode(archived.archive().getRow(0));
    long nonce = archived.token().nonce();
    return new Restored(
        header.request(),
        new Token(
            nonce >>> ITERATION_SHIFT,
            (byte) (nonce >>> 1),
            archived.token().ciphertext(),
            0,
            row.getAnchor(archived.round())),
        IntStream.range(0, header.frozenSlotCounts().length)
            .mapToObj(
                age ->
                    new EarlierTokens(
                        row.earlierTokens().select(new int[] {age}),
                        header.frozenSlotCounts()[age],
                        row.addedByRun().get(age, age + 1)))
            .toList());
  }
}
