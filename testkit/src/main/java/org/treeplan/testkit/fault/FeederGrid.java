package org.treeplan.testkit.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.treeplan.core.validation.Arguments;
import org.treeplan.protocol.grid.GridDefinition;

/** One substation with as many enforceable feeders as possible. Agents take turns among them. */
public record FeederGrid(int agentCount, long limitWattsPerHome) {
  public FeederGrid {
    Arguments.requireRange(
        "agent count of a grid", agentCount, 2L * GridDefinition.MIN_HOME_COUNT, Integer.MAX_VALUE);
  }

  int countFeeders() {
    return agentCount / GridDefinition.MIN_HOME_COUNT;
  }

  public long computeFeederLimitWatts() {
    return limitWattsPerHome * agentCount / countFeeders();
  }

  /** Writes both files, with {@code firstLimitWatts} as the limits of {@code feeder_0}. */
  public void writeFiles(Path directory, long firstLimitWatts) throws IOException {
    List<String> nodes =
        new ArrayList<>(List.of("node_id,parent_id,import_limit_kw,export_limit_kw"));
    nodes.add(formatNode("substation", "", limitWattsPerHome * agentCount));
    for (int feeder = 0; feeder < countFeeders(); feeder++) {
      nodes.add(
          formatNode(
              "feeder_" + feeder,
              "substation",
              feeder == 0 ? firstLimitWatts : computeFeederLimitWatts()));
    }
    List<String> homes = new ArrayList<>(List.of("agent_id,node_id"));
    for (int agent = 0; agent < agentCount; agent++) {
      homes.add(agent + ",feeder_" + agent % countFeeders());
    }
    Files.createDirectories(directory);
    Files.write(directory.resolve("grid.csv"), nodes);
    Files.write(directory.resolve("homes.csv"), homes);
  }

  private static String formatNode(String id, String parentId, long limitWatts) {
    return "%s,%s,%s,%s".formatted(id, parentId, limitWatts / 1000, limitWatts / 1000);
  }
}
