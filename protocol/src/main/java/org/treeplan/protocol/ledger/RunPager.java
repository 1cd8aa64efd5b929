package org.treeplan.protocol.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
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
      Optional<Assessment> assessment) {
    boolean hasZoneTotals() {
      return listZoneTotals().stream().anyMatch(totals -> totals.words().length > 0);
    }

    private List<ZoneTotals> listZoneTotals() {
      List<ZoneTotals> totals = new ArrayList<>(List.of(inheritedTotals));
      rounds.listRounds().forEach(round -> totals.add(round.zoneTotals()));
      return totals;
    }
  }

  /**
   * A stored {@link Content}, and what retention needs to know of it.
   *
   * @param blockIds of the grid, the tokens and the remainder; with zone totals, also of the
   *     inherited ones and those of each round
   * @param byteCount the size of the content in the heap
   */
  record Page(long[] blockIds, long byteCount, boolean hasSelections, boolean hasEarlierRounds) {
    boolean hasZoneTotals() {
      return blockIds.length > TOTALS_INDEX;
    }

    boolean isSmallWithoutZones() {
      return byteCount <= MAX_SMALL_PAGE_BYTES && !hasZoneTotals();
    }
  }

  /** A command may load such a page under the ledger's lock. */
  private static final long MAX_SMALL_PAGE_BYTES = 1 << 20;

  private static final int GRID_INDEX = 0;
  private static final int TOKENS_INDEX = 1;
  private static final int REMAINDER_INDEX = 2;
  private static final int TOTALS_INDEX = 3;

  /** A view reads a run, its base, the first run of its date and the previous date's result. */
  private static final int CACHED_RUN_COUNT = 4;

  private static final Codec<Content> CONTENT = Codec.createStrict(Content.class);
  private static final Codec<RunGrid> GRID = Codec.createStrict(RunGrid.class);
  private static final Codec<ZoneTotals> TOTALS = Codec.createStrict(ZoneTotals.class);

  private final BlockWriter blocks;
  private final Executor diskExecutor;

  /** Admits one load at a time, which bounds their heap. */
  private final Object loadLock = new Object();

  private final LruCache<Page, RunRecord> loadedRuns = new LruCache<>(CACHED_RUN_COUNT);

  RunPager(BlockStore store, Executor diskExecutor) {
    blocks = new BlockWriter(store, diskExecutor);
    this.diskExecutor = diskExecutor;
  }

  BlockWriter getBlocks() {
    return blocks;
  }

  /**
   * Returns the {@link Page#blockIds} of a content with {@code roundCount} rounds, whose tokens
   * have no tags. It is created and written in the background. Unless it {@code hasZoneTotals}, it
   * has no blocks for them.
   */
  long[] writeContent(
      Supplier<Content> createContent,
      int roundCount,
      boolean hasZoneTotals,
      Optional<Page> similar) {
    int blockCount = TOTALS_INDEX + (hasZoneTotals ? 1 + roundCount : 0);
    long firstId =
        blocks.submitWrite(
            blockCount, store -> writeBlocks(store, createContent.get(), hasZoneTotals, similar));
    return LongStream.range(firstId, firstId + blockCount).toArray();
  }

  private static void writeBlocks(
      BlockStore store, Content content, boolean hasZoneTotals, Optional<Page> similar) {
    long[] similarIds = similar.map(Page::blockIds).orElse(new long[TOTALS_INDEX + 1]);
    store.writeBlock(GRID.encode(content.grid), similarIds[GRID_INDEX]);
    store.writeBlock(encodeTokens(content.tokens), similarIds[TOKENS_INDEX]);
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
    store.writeBlock(CONTENT.encode(remainder), BlockStore.NO_BLOCK);
    if (!hasZoneTotals) {
      return;
    }
    long similarId =
        similar.filter(Page::hasZoneTotals).isPresent()
            ? similarIds[similarIds.length - 1]
            : BlockStore.NO_BLOCK;
    for (ZoneTotals part : content.listZoneTotals()) {
      if (part.words().length == 0) {
        store.writeBlock(TOTALS.encode(part), BlockStore.NO_BLOCK);
      } else {
        similarId = store.writeBlock(TOTALS.encode(part), similarId);
      }
    }
  }

  Content readContent(Page page) {
    long[] ids = page.blockIds;
    Content remainder = CONTENT.decode(blocks.readBlock(ids[REMAINDER_INDEX]));
    return new Content(
        GRID.decode(blocks.readBlock(ids[GRID_INDEX])),
        decodeTokens(blocks.readBlock(ids[TOKENS_INDEX])),
        readTotals(page, 0),
        remainder.rounds.withZoneTotals(index -> readTotals(page, 1 + index)),
        remainder.attendance,
        remainder.addedAgents,
        remainder.statements,
        remainder.assessment);
  }

  synchronized Optional<RunRecord> findLoadedRun(Page page) {
    return loadedRuns.find(page);
  }

  /**
   * Caches the run that {@code createRun} builds from the content of {@code page}.
   *
   * @throws PageFault in a query
   */
  RunRecord loadRun(Page page, Function<Content, RunRecord> createRun) {
    PageFault.throwIfInQuery(page, () -> loadRun(page, createRun), diskExecutor);
    synchronized (loadLock) {
      RunRecord run = findLoadedRun(page).orElseGet(() -> createRun.apply(readContent(page)));
      synchronized (this) {
        return loadedRuns.computeIfAbsent(page, unused -> run);
      }
    }
  }

  synchronized boolean isLoaded(Page page) {
    return loadedRuns.containsKey(page);
  }

  private ZoneTotals readTotals(Page page, int index) {
    return page.hasZoneTotals()
        ? TOTALS.decode(blocks.readBlock(page.blockIds[TOTALS_INDEX + index]))
        : ZoneTotals.NONE;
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
