package org.treeplan.protocol.host;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.crypto.FakeCryptography;
import org.treeplan.protocol.member.MeterSource;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.protocol.runtime.RecordingNetwork;
import org.treeplan.protocol.runtime.Scheduler;

/** A host's disk, whose updates are durable when {@link #nextSync} completes. */
final class MemoryStore implements RoundStore {
  CompletableFuture<Boolean> nextSync = CompletableFuture.completedFuture(true);
  int updateCount;

  /** Of every agent and date; null for imported plans. */
  byte[] homeState;

  byte[] devices = {};
  List<String> homeStateDates = List.of();

  /** The dates whose restore fails. */
  Set<String> unwritableDates = Set.of();

  /** Whether the backup of the devices has the number of each date's backup. */
  boolean changesDevicesOnExport;

  private final Map<String, KnownRounds> roundsByDate = new HashMap<>();

  @Override
  public void updateRounds(String date, UnaryOperator<KnownRounds> update) {
    updateCount++;
    roundsByDate.put(date, update.apply(getRounds(date)));
  }

  @Override
  public KnownRounds getRounds(String date) {
    return roundsByDate.getOrDefault(date, KnownRounds.NONE);
  }

  @Override
  public CompletableFuture<?> syncRounds(String date) {
    return nextSync;
  }

  @Override
  public List<String> listDates() {
    return List.copyOf(roundsByDate.keySet());
  }

  @Override
  public boolean hasHomeState(int agent, String date) {
    return homeState != null;
  }

  @Override
  public List<String> listHomeStateDates() {
    return homeStateDates;
  }

  @Override
  public byte[] exportHomeState(int agent, String date, Optional<KnownRound> result) {
    if (date.equals(Command.StoreBackups.DEVICES)) {
      return devices;
    }
    if (changesDevicesOnExport) {
      devices = new byte[] {(byte) (devices[0] + 1)};
    }
    return homeState == null ? new byte[0] : homeState;
  }

  /** The greater state is the newer one. */
  @Override
  public CompletableFuture<Set<String>> restoreHomeStates(int agent, List<HomeState> states) {
    for (HomeState state : states) {
      byte[] content = state.content();
      if (state.date().equals(Command.StoreBackups.DEVICES)) {
        devices = Arrays.compare(content, devices) > 0 ? content : devices;
      } else if (!unwritableDates.contains(state.date())) {
        homeState = Arrays.compare(content, homeState) > 0 ? content : homeState;
      }
    }
    return CompletableFuture.completedFuture(unwritableDates);
  }

  @Override
  public void storeEnrolledKeys(EnrolledKeys keys) {}

  @Override
  public EnrolledKeys readEnrolledKeys() {
    return EnrolledKeys.NONE;
  }

  HostEnvironment createEnvironment(Scheduler scheduler, PlanSource plans) {
    return new HostEnvironment(
        scheduler,
        new RecordingNetwork(),
        new SplittableRandom(1),
        new FakeCryptography(),
        plans,
        MeterSource.NONE,
        this,
        AgentFaults.NONE,
        new DropCounter());
  }
}
