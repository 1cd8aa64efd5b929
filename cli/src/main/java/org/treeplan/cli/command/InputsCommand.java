package org.treeplan.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.LocalDate;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.ledgerapi.DailyInputs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "inputs",
    description = "Set the prices, target and limits of one date, until its run starts.")
public final class InputsCommand {
  @Spec private CommandSpec spec = CommandSpec.create();

  /** The options that address one date's inputs. */
  static final class DateOptions {
    @Option(
        names = "--date",
        required = true,
        paramLabel = "YYYY-MM-DD",
        description = "The delivery day.")
    private LocalDate date = LocalDate.EPOCH;

    @Mixin private ClientOptions client = new ClientOptions();

    JsonNode sendRequest(String method, @Nullable DailyInputs body)
        throws IOException, InterruptedException {
      return client.createClient().sendJson(method, "/v1/inputs/" + date, body, JsonNode.class);
    }
  }

  @Command(name = "set", description = "Set the given inputs and keep the date's other ones.")
  void setInputs(
      @Mixin DateOptions options,
      @Option(
              names = "--cost",
              paramLabel = "NAME",
              description =
                  "Global cost (default: that of the schedule or the open run, else the one that --prices or --target implies).")
          @Nullable String cost,
      @Option(
              names = "--cost-unit",
              paramLabel = "UNIT",
              description = "W, kW or MW: the unit of a target or limit whose header names none.")
          @Nullable String unit,
      @Mixin CurveOptions curves)
      throws IOException, InterruptedException {
    DeliveryDay day =
        ScheduleCommand.sendRequest(options.client.createClient(), "GET", null)
            .createDay(options.date);
    DailyInputs inputs = new DailyInputs();
    inputs.cost = cost;
    curves.applyTo(
        inputs, CostOptions.parseUnit(unit), Optional.empty(), new CurveAligner.ForDay(day));
    JsonNode stored = options.sendRequest("PATCH", inputs);
    spec.commandLine()
        .getOut()
        .printf(
            "Inputs of %s: %s%n",
            options.date, stored.properties().stream().map(Map.Entry::getKey).toList());
  }

  @Command(name = "show", description = "Print the date's inputs as JSON, in watts per slot.")
  void showInputs(@Mixin DateOptions options) throws IOException, InterruptedException {
    spec.commandLine().getOut().println(options.sendRequest("GET", null));
  }

  @Command(name = "clear", description = "Return the date to the schedule's settings.")
  void clearInputs(@Mixin DateOptions options) throws IOException, InterruptedException {
    options.sendRequest("DELETE", null);
  }
}
