package org.treeplan.cli.local;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs blocking calls concurrently, independently of the core count. */
public final class ConcurrentCalls {
  /** A blocking function. */
  public interface Call<T, R> {
    R apply(T item) throws IOException, InterruptedException;
  }

  private ConcurrentCalls() {}

  /** Returns the results in order, or throws the first failure as a {@link CompletionException}. */
  public static <T, R> List<R> mapItems(List<T> items, int threadCount, Call<T, R> call) {
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      List<CompletableFuture<R>> results =
          items.stream()
              .map(item -> CompletableFuture.supplyAsync(() -> applyCall(call, item), executor))
              .toList();
      return results.stream().map(CompletableFuture::join).toList();
    } finally {
      executor.shutdownNow();
    }
  }

  /**
   * Returns the result of {@code call}, or throws its checked failure as a {@link
   * CompletionException}.
   */
  public static <T, R> R applyCall(Call<T, R> call, T item) {
    try {
      return call.apply(item);
    } catch (IOException | InterruptedException error) {
      throw new CompletionException(error);
    }
  }
}
