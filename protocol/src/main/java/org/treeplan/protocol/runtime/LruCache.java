package org.treeplan.protocol.runtime;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A map that evicts its least recently used entry. Not thread-safe. */
public final class LruCache<K, V> {
  private final int capacity;
  private final Map<K, V> entries = new LinkedHashMap<>(4, 0.75f, true);

  private Map.@Nullable Entry<K, V> newest;

  public LruCache(int capacity) {
    this.capacity = capacity;
  }

  public V computeIfAbsent(K key, Function<K, V> loader) {
    if (newest != null && newest.getKey().equals(key)) {
      return newest.getValue();
    }
    V value = entries.computeIfAbsent(key, loader);
    if (entries.size() > capacity) {
      entries.remove(entries.keySet().iterator().next());
    }
    newest = Map.entry(key, value);
    return value;
  }

  /** Counts as a use of the entry. */
  public Optional<V> find(K key) {
    return Optional.ofNullable(entries.get(key))
        .map(value -> computeIfAbsent(key, unused -> value));
  }

  public boolean containsKey(K key) {
    return entries.containsKey(key);
  }
}
