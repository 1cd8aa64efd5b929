package org.treeplan.protocol.ledger;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Aborts a query that needs a run from disk, so that the run is loaded without the ledger's lock.
 * The query is then repeated, so it must have no side effect. Outside the methods of this class, as
 * in a command, {@link RunPager} loads a run in place.
 */
public final class PageFault extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The pages at which the current thread's query has been aborted. */
  private static final ThreadLocal<@Nullable Set<RunPager.Page>> FAULTED_PAGES =
      new ThreadLocal<>();

  private final transient Runnable load;
  private final transient Executor diskExecutor;

  private PageFault(Runnable load, Executor diskExecutor) {
    super(null, null, false, false);
    this.load = load;
    this.diskExecutor = diskExecutor;
  }

  /** Runs {@code query}, which takes the ledger's lock itself, and loads runs on this thread. */
  public static <T> T runQuery(Supplier<T> query) {
    Set<RunPager.Page> pages = new HashSet<>();
    while (true) {
      try {
        return attemptQuery(query, pages);
      } catch (PageFault fault) {
        fault.load.run();
      }
    }
  }

  /** Like {@link #runQuery}, for the thread of {@code scheduler}, which must not block. */
  static <T> CompletableFuture<T> submitQuery(Supplier<T> query, Executor scheduler) {
    return submitQuery(query, scheduler, new HashSet<>());
  }

  /** A query that needs more runs than the cache holds is aborted only once per page. */
  static void throwIfInQuery(RunPager.Page page, Runnable load, Executor diskExecutor) {
    Set<RunPager.Page> pages = FAULTED_PAGES.get();
    if (pages != null && pages.add(page)) {
      throw new PageFault(load, diskExecutor);
    }
  }

  private static <T> CompletableFuture<T> submitQuery(
      Supplier<T> query, Executor scheduler, Set<RunPager.Page> pages) {
    try {
      return CompletableFuture.completedFuture(attemptQuery(query, pages));
    } catch (PageFault fault) {
      CompletableFuture<?> loaded = CompletableFuture.runAsync(fault.load, fault.diskExecutor);
      return loaded.isDone() && !loaded.isCompletedExceptionally()
          ? submitQuery(query, scheduler, pages)
          : loaded.thenComposeAsync(unused -> submitQuery(query, scheduler, pages), scheduler);
    }
  }

  private static <T> T attemptQuery(Supplier<T> query, Set<RunPager.Page> pages) {
    FAULTED_PAGES.set(pages);
    try {
      return query.get();
    } finally {
      FAULTED_PAGES.remove();
    }
  }
}
