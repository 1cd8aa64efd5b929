package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.command.LocalClusterOptions;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.node.http.Json;
import org.treeplan.node.ledgerapi.OpenRunBody;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that apply to every workload of a benchmark. */
final class BenchmarkOptions {
  enum Scenario {
    SOLVE,
    TRAFFIC,
    FAILOVER,
    FAULTS,
    FETCH,
    RUNS
  }

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "Samples per scenario and workload (default: ${DEFAULT-VALUE}).")
  int runCount = 3;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description =
          "Seed of the generated homes and the fault schedules (default: ${DEFAULT-VALUE}).")
  long seed = 1;

  @Option(
      names = "--round-trip-ms",
      paramLabel = "MS",
      description =
          "Simulated round trip between processes, except for Raft traffic and the solve scenario.")
  int roundTripMillis;

  @Option(
      names = "--delay-only-homes",
      description =
          "Apply --round-trip-ms only to the hosts' links, as if the operator's processes shared one site.")
  boolean delaysOnlyHomes;

  @Option(
      names = "--run-options",
      paramLabel = "JSON",
      description =
          "Fields of POST /v1/runs, such as '{\"holder_count\": 4}'. Not for the solve scenario.")
  String runOptionsJson = "{}";

  @Option(
      names = "--join-seconds",
      paramLabel = "S",
      description = "Time until round 0 when agents are offline (default: ${DEFAULT-VALUE}).")
  int joinSeconds = 10;

  @Option(
      names = "--cutoff-seconds",
      paramLabel = "S",
      description = "Time from the latest start to the cutoff (default: ${DEFAULT-VALUE}).")
  int cutoffSeconds = 300;

  @Option(
      names = "--amendments",
      paramLabel = "N",
      description =
          "Rolling amendments in the evening scenario, up to 96 (default: ${DEFAULT-VALUE}).")
  int amendmentCount = 16;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Keep each cluster's data and logs in a subdirectory of DIR.")
  @Nullable Path dataDirectory;

  @Mixin LocalClusterOptions cluster = new LocalClusterOptions();

  /** Returns the delay of all that a process with {@code role} sends. */
  int computeDelayMillis(ClusterManifest.Role role) {
    if (!delaysOnlyHomes) {
      return roundTripMillis / 2;
    }
    return role == ClusterManifest.Role.HOST ? roundTripMillis : 0;
  }

  OpenRunBody createRunSettings() {
    return Json.parse(runOptionsJson.getBytes(StandardCharsets.UTF_8), OpenRunBody.class);
  }

  ClusterSpec createSpec(PlanDirectory plans) {
    return cluster.createSpec(
        plans, ClusterSpec.createNominalDay(), createRunSettings().createTreeSettings(0), true);
  }

  Path createClusterDirectory(ExitCleanup cleanup) throws IOException {
    return dataDirectory == null
        ? cleanup.createTemporaryDirectory()
        : Files.createTempDirectory(Files.createDirectories(dataDirectory), "cluster-");
  }
}
