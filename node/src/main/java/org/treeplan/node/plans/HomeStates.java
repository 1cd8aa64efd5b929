package org.treeplan.node.plans;

import java.util.concurrent.CompletableFuture;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.RoundStore;

/** The part of a {@link RoundStore} that needs the homes' plans. See the methods there. */
public interface HomeStates {
  boolean hasHomeState(int agent, String date);

  byte[] exportHomeState(int agent, KnownRound round);

  CompletableFuture<?> restoreHomeState(int agent, String date, byte[] state);

  /** Must run {@code update}, which changes the rounds of the ISO {@code date}, once. */
  void applyRounds(String date, Runnable update);
}
