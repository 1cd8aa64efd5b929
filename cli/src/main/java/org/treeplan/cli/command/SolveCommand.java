package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.cli.solve.ProgressLog;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "solve",
    description = "Select one plan per plan file on a temporary local cluster.")
public final class SolveCommand implements Callable<Integer> {
  @Mixin private PlanFileOptions planOptions = new PlanFileOptions();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Directory for total.csv, selections.csv, rounds.jsonl and report.html.")
  private Path outputDirectory = Path.of("");

  @Mixin private SolveOptions solveOptions = new SolveOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ProgressLog.printStep("Validating the plan files");
    try (ExitCleanup cleanup = new ExitCleanup()) {
      return solveOptions.solvePlans(
          PlanDirectory.validateFiles(planOptions.getDirectory(), planOptions.getWattsPerUnit()),
          planOptions.isUnitless(),
          outputDirectory,
          cleanup);
    }
  }
}
