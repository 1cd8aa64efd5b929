package org.treeplan.testkit.fleet;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.PlanFiles;

/**
 * Tells a fleet where to get its homes' plans, so that none pass through the driver.
 *
 * @param directory has one plan file per home; null for the homes that {@code generate} writes for
 *     {@code seed}, whose ids are their indexes
 */
public record PlanOrigin(@Nullable String directory, double wattsPerUnit, long seed) {
  public static PlanOrigin ofFiles(PlanDirectory plans) {
    return new PlanOrigin(plans.path().toString(), plans.wattsPerUnit(), 0);
  }

  public static PlanOrigin ofSeed(long seed) {
    return new PlanOrigin(null, 1, seed);
  }

  public PlanSet loadPlans(String agentId) {
    return directory == null
        ? HomeGenerator.generateHome(seed, Integer.parseInt(agentId))
        : PlanFiles.readPlans(PlanFiles.getFile(Path.of(directory), agentId), wattsPerUnit);
  }
}
