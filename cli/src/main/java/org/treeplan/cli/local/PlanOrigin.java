package org.treeplan.cli.local;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.PlanFiles;

/**
 * Tells each host where to get its agents' plans, so that none pass through the launcher.
 *
 * @param directory has one plan file per agent; null for the homes that {@code generate} writes for
 *     {@code seed}, whose ids are their indexes
 */
public record PlanOrigin(@Nullable String directory, double wattsPerUnit, long seed) {
  public static PlanOrigin ofFiles(Path directory, double wattsPerUnit) {
    return new PlanOrigin(directory.toString(), wattsPerUnit, 0);
  }

  public static PlanOrigin ofSeed(long seed) {
    return new PlanOrigin(null, PlanFileWriter.WATTS_PER_UNIT, seed);
  }

  public PlanSet loadPlans(String agentId) {
    return directory == null
        ? HomeGenerator.generateHome(seed, Integer.parseInt(agentId))
        : PlanFiles.readPlans(getFile(agentId), wattsPerUnit);
  }

  /** Throws if the notation of these agents' files is ambiguous. */
  public void checkNotation(List<String> agentIds) {
    if (directory != null) {
      PlanFiles.checkNotation(Path.of(directory), agentIds.stream().map(this::getFile));
    }
  }

  /** Names an agent's plans in an error message. */
  public String describePlans(String agentId) {
    return directory == null ? "generated home " + agentId : getFile(agentId).toString();
  }

  List<String> listHostArguments() {
    return directory == null
        ? List.of("--generate-plans", Long.toString(seed))
        : List.of("--plans", directory, "--scale", Double.toString(wattsPerUnit));
  }

  private Path getFile(String agentId) {
    return PlanFiles.getFile(Path.of(Objects.requireNonNull(directory)), agentId);
  }
}
