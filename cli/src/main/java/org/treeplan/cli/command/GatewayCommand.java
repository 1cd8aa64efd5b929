package org.treeplan.cli.command;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.treeplan.node.process.GatewayProcess;
import org.treeplan.node.process.NodeProcess;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "gateway", description = "Run a standalone gateway in the foreground.")
public final class GatewayCommand implements Callable<Integer> {
  @Mixin private ProcessOptions options = new ProcessOptions();
  @Mixin private ExtraConfigOptions extraConfigs = new ExtraConfigOptions();

  @Override
  public Integer call() throws IOException {
    return ProcessOptions.serveUntilStopped(
        NodeProcess.startGroup(extraConfigs.listSettings(options), GatewayProcess::start));
  }
}
