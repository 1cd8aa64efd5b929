package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.cli.grid.GridFiles;
import org.treeplan.cli.grid.GridText;
import org.treeplan.cli.grid.SmallZoneOption;
import org.treeplan.node.ledgerapi.GridBody;
import org.treeplan.node.ledgerapi.GridView;
import org.treeplan.node.series.DecimalSeparator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "grid", description = "Set the congestion points, their limits and their homes.")
public final class GridCommand {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Command(name = "set", description = "Replace the grid, for every run that has not started.")
  void setGrid(
      @Parameters(paramLabel = "DIR", description = "A directory with grid.csv and homes.csv.")
          Path directory,
      @Option(
              names = "--decimal",
              paramLabel = "point|comma",
              description =
                  "Decimal separator of the limits, if values such as 1.250 are ambiguous.")
          @Nullable DecimalSeparator decimal,
      @Mixin SmallZoneOption smallZones,
      @Mixin ClientOptions client)
      throws IOException, InterruptedException {
    GridBody body =
        smallZones.applyTo(GridFiles.readGrid(directory, decimal, spec.commandLine().getErr()));
    GridView grid = sendRequest(client.createClient(), "PUT", body);
    spec.commandLine().getOut().append(GridText.describeGrid(grid)).flush();
  }

  @Command(name = "show", description = "Print each node as CSV, with whether it is enforced.")
  void showGrid(@Mixin OutputOption output, @Mixin ClientOptions client)
      throws IOException, InterruptedException {
    output.validate();
    GridView grid = sendRequest(client.createClient(), "GET", null);
    output.writeText(GridText.formatGridCsv(grid));
    spec.commandLine().getErr().append(GridText.describeGrid(grid)).flush();
  }

  @Command(name = "clear", description = "Remove the grid, for every run that has not started.")
  void clearGrid(@Mixin ClientOptions client) throws IOException, InterruptedException {
    sendRequest(client.createClient(), "DELETE", null);
  }

  static GridView sendRequest(ApiClient client, String method, @Nullable GridBody body)
      throws IOException, InterruptedException {
    return client.sendJson(method, "/v1/grid", body, GridView.class);
  }
}
