package org.treeplan.protocol.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.treeplan.protocol.attendance.AttendanceTable;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.token.TokenTable;

/**
 * Keeps the parts of finished runs that grow with the roster or the grid in a {@link BlockStore}.
 * The runs of a date differ little, so each part is a block of its own, which can be stored as a
 * difference. Thread-safe. See journal/2700-paged-runs.md.
 */
final class RunPager {
  /** The parts of a {@link RunRecord} that can leave the heap. */
  record Content(
      RunGrid grid,
      TokenTable tokens,
      ZoneTotals inheritedTotals,
      RoundLog rounds,
      AttendanceTable attendance,
      List<StandardProfiles.AddedAgents> addedAgents,
      RevisedAgents statements,
      Optional<Assessment> assessment) {}

  /**
   * A stored {@link Content}, and what retention needs to know of it.
   *
   * @param blockIds of the grid, the tokens, the remainder, the inherited totals, and the zone
   *     totals of each round
   * @param byteCount the size of the content in the heap
   */
  record Page(long[] blockIds, long byteCount, boolean hasSelections, boolean hasEarlierRounds) {}

  private static final int GRID_INDEX = 0;
  private static final int TOKENS_INDEX = 1;
  private static final int REMAINDER_INDEX = 2;
  private static final int TOTALS_INDEX = 3;

  /** A view reads a run, its base, the first run of its date and the previous date's result. */
  private static final int CACHED_RUN_COUNT = 4;

  private static final Codec<Content> CONTENT = Codec.createStrict(Content.class);
  private static final Codec<RunGrid> GRID = Codec.createStrict(RunGrid.class);
  private static final Codec<ZoneTotals> TOTALS = Codec.createStrict(ZoneTotals.class);

  private final BlockStore blocks;
  private final LruCache<Page, RunRecord> loadedRuns = new LruCache<>(CACHED_RUN_COUNT);

  RunPager(BlockStore blocks) {
    this.blocks = blocks;
  }

  BlockStore getBlocks() {
    return blocks;
  }

  /** Returns the {@link Page#blockIds} of {@code content}, whose tokens must have no tags. */
  long[] writeContent(Content content, Optional<Page> similar) {
    long[] similarIds = similar.map(Page::blockIds).orElse(new long[TOTALS_INDEX + 1]);
    LongStream.Builder ids = LongStream.builder();
    ids.add(blocks.writeBlock(GRID.encode(content.grid), similarIds[GRID_INDEX]));
    ids.add(blocks.writeBlock(encodeTokens(content.tokens), similarIds[TOKENS_INDEX]));
    var remainder =
        new Content(
            RunGrid.NONE,
            TokenTable.create(0),
            ZoneTotals.NONE,
            content.rounds.withZoneTotals(index -> ZoneTotals.NONE),
            content.attendance,
            content.addedAgents,
            content.statements,
            content.assessment);
    ids.add(blocks.writeBlock(CONTENT.encode(remainder), BlockStore.NO_BLOCK));
    List<ZoneTotals> totals = new ArrayList<>(List.of(content.inheritedTotals));
    content.rounds.listRounds().forEach(round -> totals.add(round.zoneTotals()));
    long similarId = similarIds[similarIds.length - 1];
    for (ZoneTotals part : totals) {
      if (part.words().length == 0) {
        ids.add(BlockStore.NO_BLOCK);
      } else {
        similarId = blocks.writeBlock(TOTALS.encode(part), similarId);
        ids.add(similarId);
      }
    }
    return ids.build().toArray();
  }

  Content readContent(Page page) {
    long[] ids = page.blockIds;
    Content remainder = CONTENT.decode(blocks.readBlock(ids[REMAINDER_INDEX]));
    return new Content(
        GRID.decode(blocks.readBlock(ids[GRID_INDEX])),
        decodeTokens(blocks.readBlock(ids[TOKENS_INDEX])),
        readTotals(ids[TOTALS_INDEX]),
        remainder.rounds.withZoneTotals(index -> readTotals(ids[TOTALS_INDEX + 1 + index])),
        remainder.attendance,
        remainder.addedAgents,
        remainder.statements,
        remainder.assessment);
  }

  /** Returns a cached run, which {@code createRun} builds from the content of {@code page}. */
  synchronized RunRecord loadRun(Page page, Function<Content, RunRecord> createRun) {
    return loadedRuns.computeIfAbsent(page, unused -> createRun.apply(readContent(page)));
  }

  synchronized boolean isLoaded(Page page) {
    return loadedRuns.containsKey(page);
  }

  private ZoneTotals readTotals(long id) {
    return id == BlockStore.NO_BLOCK ? ZoneTotals.NONE : TOTALS.decode(blocks.readBlock(id));
  }

  /** The rows stay aligned with those of an earlier run when the roster grows. */
  private static byte[] encodeTokens(TokenTable tokens) {
    ByteBuffer rows = ByteBuffer.allocate(2 * Long.BYTES * tokens.getSize());
    for (int index = 0; index < tokens.getSize(); index++) {
      rows.putLong(tokens.nonces()[index]).putLong(tokens.ciphertexts()[index]);
    }
    return rows.array();
  }

  private static TokenTable decodeTokens(byte[] bytes) {
    ByteBuffer rows = ByteBuffer.wrap(bytes);
    int size = bytes.length / (2 * Long.BYTES);
    var tokens = new TokenTable(new long[size], new long[size], new long[0]);
    for (int index = 0; index < size; index++) {
      tokens.nonces()[index] = rows.getLong();
      tokens.ciphertexts()[index] = rows.getLong();
    }
    return tokens;
  }
}
