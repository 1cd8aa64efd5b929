package org.treeplan.testkit.search;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.grid.GridFiles;
import org.treeplan.cli.grid.SmallZoneOption;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.node.ledgerapi.GridBody;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.grid.GridPlanner;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.topology.Roster;
import org.treeplan.protocol.topology.RosterIndex;
import org.treeplan.testkit.simulation.Population;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The grid of a command that measures plan files. Its agent ids are the indexes of those files. */
public final class GridOption {
  @Option(
      names = "--grid",
      paramLabel = "DIR",
      description = "Directory of grid.csv and homes.csv.")
  private @Nullable Path directory;

  @Mixin private SmallZoneOption smallZones = new SmallZoneOption();

  /** Returns the grid with the agent ids of a simulation. */
  public GridDefinition readDefinition() {
    GridDefinition definition =
        readBody()
            .map(body -> body.createDefinition(id -> id.matches("\\d{1,9}")))
            .orElse(GridDefinition.NONE);
    return new GridDefinition(
        definition.nodes().stream().map(GridOption::renameAgents).toList(),
        definition.minHomeCount(),
        definition.minNodeMovers());
  }

  /** Returns {@code spec} with agents that accept the grid's small zones. */
  public ClusterSpec lowerFloor(ClusterSpec spec) {
    return smallZones.lowerFloor(spec);
  }

  /** Stores the grid, if there is one, in a cluster of real processes. */
  public void storeGrid(ApiClient ledger) throws IOException, InterruptedException {
    Optional<GridBody> body = readBody();
    if (body.isPresent()) {
      ledger.sendRequest("PUT", "/v1/grid", body.get());
    }
  }

  /** Writes the grid, if there is one, to where the checker of {@code planDirectory} reads it. */
  public void copyForHistoryChecker(Path planDirectory) throws IOException {
    if (directory != null) {
      Path copy = Files.createDirectories(planDirectory.resolve("grid"));
      for (String name : List.of("grid.csv", "homes.csv")) {
        Files.copy(directory.resolve(name), copy.resolve(name));
      }
      Integer minNodeMovers = readBody().orElseThrow().minNodeMovers();
      if (minNodeMovers != null) {
        Files.writeString(copy.resolve("options.csv"), "min_node_movers\n" + minNodeMovers + "\n");
      }
    }
  }

  private Optional<GridBody> readBody() {
    try {
      return directory == null
          ? Optional.empty()
          : Optional.of(smallZones.applyTo(GridFiles.readGrid(directory, null)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the enforced nodes of a roster that repeats {@code fileCount} plan files. */
  RunGrid planRun(int agentCount, int fileCount, TreeSettings tree) {
    Roster roster = new Roster(List.of(new Roster.Range(0, agentCount, 0, 1)));
    return new GridPlanner(
            readDefinition(),
            new RosterPolicy(new RosterIndex(roster, 0), tree),
            new UniformHomes(agent -> Population.formatAgentId(agent % fileCount)))
        .planRun();
  }

  /** Homes that accept any zone, and whose standard profiles are zero. */
  private record UniformHomes(IntFunction<String> ids) implements GridPlanner.Homes {
    @Override
    public String getId(int number) {
      return ids.apply(number);
    }

    @Override
    public int getFloor(int number) {
      return 1;
    }

    @Override
    public boolean hasFallback(int number) {
      return false;
    }

    @Override
    public long[] sumProfiles(IntStream numbers) {
      return new long[0];
    }
  }

  private static GridDefinition.Entry renameAgents(GridDefinition.Entry entry) {
    return new GridDefinition.Entry(
        entry.node(),
        entry.agentIds().stream().map(Integer::parseInt).map(Population::formatAgentId).toList());
  }
}
