package org.treeplan.testkit.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.protocol.run.TreeSettings;

/** Generated homes and cluster specifications for integration tests. */
public final class TestClusters {
  private static final int REPLICA_COUNT = 3;

  private TestClusters() {}

  /** Writes the homes of seed 1 to the subdirectory {@code plans}. */
  public static PlanDirectory writeHomes(Path directory, int agentCount) throws IOException {
    Path planDirectory = directory.resolve("plans");
    PlanFileWriter.writeHomes(planDirectory, 1, IntStream.range(0, agentCount));
    return PlanDirectory.validateFiles(planDirectory, PlanFileWriter.WATTS_PER_UNIT);
  }

  /** Returns a cluster of three replicas whose hosts store {@code plans} for tomorrow. */
  public static ClusterSpec createSpec(
      PlanDirectory plans, int hostCount, boolean enablesFaultInjection, List<String> jvmOptions) {
    return new ClusterSpec(
        plans,
        ClusterSpec.createNominalDay(),
        1,
        hostCount,
        REPLICA_COUNT,
        TreeSettings.DEFAULT_MIN_MOVERS,
        enablesFaultInjection,
        jvmOptions);
  }
}
