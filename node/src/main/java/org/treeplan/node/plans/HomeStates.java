package org.treeplan.node.plans;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.RoundStore;

/** The part of a {@link RoundStore} that needs the homes' plans. See the methods there. */
public interface HomeStates {
  boolean hasHomeState(int agent, String date);

  List<String> listHomeStateDates();

  byte[] exportHomeState(int agent, String date, Optional<KnownRound> result);

  CompletableFuture<Set<String>> restoreHomeStates(int agent, List<RoundStore.HomeState> states);

  /** Must run {@code update}, which changes the rounds of the ISO {@code date}, once. */
  void applyRounds(String date, Runnable update);
}
