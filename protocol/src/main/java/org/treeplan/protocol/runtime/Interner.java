package org.treeplan.protocol.runtime;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/** Lets equal immutable values share one instance, for as long as one is in use. Thread-safe. */
public final class Interner<T> {
  private final Map<T, WeakReference<T>> instances = new WeakHashMap<>();

  public synchronized T intern(T value) {
    WeakReference<T> reference = instances.get(value);
    T instance = reference == null ? null : reference.get();
    if (instance != null) {
      return instance;
    }
    instances.put(value, new WeakReference<>(value));
    return value;
  }
}
