package org.treeplan.cli.local;

import java.io.IOException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.treeplan.cli.client.RunClient;
import org.treeplan.node.hostapi.HostSelections;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;

/** A run on stand-in hosts, accessed through the public HTTP APIs. */
public final class LocalRun {

  private final ClusterClient cluster;
  private final RunClient ledger;
  private final String id;

  /**
   * Opens a run with the date and the settings in {@code body}; by default a fresh one. An earlier
   * gate closure moves to the start.
   */
  public LocalRun(
      ClusterClient cluster, OpenRunBody body, Duration joinTimeout, Duration timeToCutoff)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    OffsetDateTime now = OffsetDateTime.now(ZoneOffset.UTC);
    body.fresh = Objects.requireNonNullElse(body.fresh, true);
    body.startAt = now.plus(joinTimeout);
    body.cutoff = now.plus(timeToCutoff);
    if (body.gateClosure != null && body.gateClosure.isBefore(body.startAt)) {
      body.gateClosure = body.startAt;
    }
    ledger = new RunClient(cluster.getLedgerClient());
    id = ledger.openRun(body);
  }

  /** Opens a run for the cluster's plans with the settings in {@code body}. */
  public static LocalRun open(
      LocalCluster cluster, OpenRunBody body, Duration joinTimeout, Duration timeToCutoff)
      throws IOException, InterruptedException {
    body.date = Objects.requireNonNullElse(body.date, cluster.getSpec().day().date());
    body.slotCount = cluster.getSpec().plans().slotCount();
    return new LocalRun(cluster, body, joinTimeout, timeToCutoff);
  }

  public RunView fetchStatus() throws IOException, InterruptedException {
    return ledger.getRun(id);
  }

  /** Returns every committed round, oldest first. The first and the last have node totals. */
  public List<RoundView> fetchRounds() throws IOException, InterruptedException {
    List<RoundView> rounds = new ArrayList<>(ledger.listRounds(id));
    if (!rounds.isEmpty() && !fetchStatus().nodes().isEmpty()) {
      for (int index : new int[] {0, rounds.size() - 1}) {
        rounds.set(index, ledger.getRound(id, rounds.get(index).round()));
      }
    }
    return rounds;
  }

  /**
   * Returns the agents' answers for {@code round} in roster order. Throws unless each agent answers
   * once and the answers sum exactly to the committed total.
   */
  public List<HostSelections.AgentEntry> fetchVerifiedSelections(RoundView round) {
    String path = "/v1/runs/" + id + "/selections?round=" + round.round();
    List<HostSelections.AgentEntry> selections =
        cluster
            .callHosts((host, client) -> client.sendJson("GET", path, null, HostSelections.class))
            .stream()
            .flatMap(response -> response.selections().stream())
            .toList();
    List<String> expectedIds =
        cluster.getManifest().listProcesses(ClusterManifest.Role.HOST).stream()
            .flatMap(host -> Objects.requireNonNull(host.agentIds()).stream())
            .toList();
    if (!selections.stream().map(HostSelections.AgentEntry::agentId).toList().equals(expectedIds)) {
      throw new IllegalStateException(
          "round %s: the %s selections do not match the %s agents of the roster"
              .formatted(round.round(), selections.size(), expectedIds.size()));
    }
    long[] sum = new long[round.totalWatts().length];
    for (HostSelections.AgentEntry selection : selections) {
      Arrays.setAll(sum, slot -> sum[slot] + selection.watts()[slot]);
    }
    int slot = Arrays.mismatch(sum, round.totalWatts());
    if (slot >= 0) {
      throw new IllegalStateException(
          "round %s, slot %s: the selections sum to %s W, but the committed total is %s W"
              .formatted(round.round(), slot, sum[slot], round.totalWatts()[slot]));
    }
    return selections;
  }
}
