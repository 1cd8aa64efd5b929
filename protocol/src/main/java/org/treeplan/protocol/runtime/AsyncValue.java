package org.treeplan.protocol.runtime;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value that starts loading when it is first polled, and again after a failure. Not thread-safe.
 */
public final class AsyncValue<T> {
  private final Supplier<CompletableFuture<T>> loader;
  private @Nullable CompletableFuture<T> loading;
  private @Nullable T value;

  public AsyncValue(Supplier<CompletableFuture<T>> loader) {
    this.loader = loader;
  }

  /** Returns the value, or null while it is loading. */
  public @Nullable T poll() {
    if (value == null) {
      if (loading == null || loading.isCompletedExceptionally()) {
        loading = loader.get();
      }
      if (loading.isDone() && !loading.isCompletedExceptionally()) {
        value = loading.join();
        loading = null;
      }
    }
    return value;
  }

  /** Runs {@code action} once the value has loaded, and never if this attempt to load it fails. */
  public void whenLoaded(Runnable action) {
    if (poll() != null) {
      action.run();
    } else {
      var unused = Objects.requireNonNull(loading).thenRun(action);
    }
  }
}
