package org.treeplan.protocol.host;

import java.util.function.UnaryOperator;

/** Keeps a host's {@link KnownRounds} on its disk. */
public interface RoundStore {
  /** Applies {@code update} to the ISO {@code date}, after all earlier updates. Does not block. */
  void updateRounds(String date, UnaryOperator<KnownRounds> update);
}
