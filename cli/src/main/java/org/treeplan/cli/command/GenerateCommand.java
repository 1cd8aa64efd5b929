package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.cli.local.HostShare;
import org.treeplan.core.validation.Arguments;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "generate", description = "Write synthetic homes as plan files in kW.")
public final class GenerateCommand implements Callable<Integer> {
  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the plan files. No file is overwritten.")
  private Path outputDirectory = Path.of("");

  @Mixin private PopulationOptions population = new PopulationOptions();

  @Option(
      names = "--hosts",
      paramLabel = "N",
      description = "Split the population into N contiguous shares.")
  private int hostCount = 1;

  @Option(
      names = "--host-index",
      paramLabel = "I",
      description = "The share to write, from 0 to N - 1.")
  private int hostIndex;

  @Override
  public Integer call() throws IOException {
    int agentCount = population.getAgentCount();
    Arguments.requireRange("--hosts", hostCount, 1, agentCount);
    Arguments.requireRange("--host-index", hostIndex, 0, hostCount - 1);
    HostShare share = HostShare.of(agentCount, hostCount, hostIndex);
    PlanFileWriter.writeHomes(
        outputDirectory, population.getSeed(), IntStream.range(share.start(), share.end()));
    System.out.printf(
        "Wrote the plan files of agents %s to %s in kW to %s%n",
        share.start(), share.end() - 1, outputDirectory);
    return 0;
  }
}
