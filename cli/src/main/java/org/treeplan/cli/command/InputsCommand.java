package org.treeplan.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.http.Json;
import org.treeplan.node.ledgerapi.DailyInputs;
import org.treeplan.node.ledgerapi.GridView;
import org.treeplan.node.ledgerapi.NodeInputsBody;
import org.treeplan.node.series.InputErrors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "inputs",
    description =
        "Set the prices, target and limits of one date, for all homes or for nodes of the grid.")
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

    List<String> fetchGridNodeIds() throws IOException, InterruptedException {
      return client
          .createClient()
          .sendJson("GET", "/v1/grid", null, GridView.class)
          .nodes()
          .stream()
          .map(GridView.Node::nodeId)
          .toList();
    }

    /** Changes the inputs of nodes, or without {@code change} reads all. */
    List<NodeInputsBody.Node> requestNodes(@Nullable NodeInputsBody change)
        throws IOException, InterruptedException {
      return client
          .createClient()
          .sendJson(
              change == null ? "GET" : "PATCH",
              "/v1/inputs/" + date + "/nodes",
              change,
              NodeInputsBody.class)
          .nodes();
    }
  }

  /** The option that limits a command to the inputs of some nodes. */
  static final class NodeFilter {
    @Option(
        names = "--node",
        paramLabel = "ID",
        description = "Only the inputs of this node. Repeatable.")
    private @Nullable Set<String> nodeIds;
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
      @Mixin CurveOptions curves,
      @Mixin NodeCurveOptions nodeCurves)
      throws IOException, InterruptedException {
    DeliveryDay day =
        ScheduleCommand.sendRequest(options.client.createClient(), "GET", null)
            .createDay(options.date);
    Optional<NodeInputsBody> nodes =
        nodeCurves.readNodes(
            curves,
            cost,
            CostOptions.parseUnit(unit),
            new CurveAligner.ForDay(day),
            nodeCurves.hasNodes() ? options.fetchGridNodeIds() : List.of());
    if (nodes.isPresent()) {
      List<String> ids =
          options.requestNodes(nodes.get()).stream().map(NodeInputsBody.Node::nodeId).toList();
      spec.commandLine()
          .getOut()
          .printf(
              "Set the inputs of %s at %s. If its run has started, apply them with 'treeplan run --date %s'.%n",
              options.date, InputErrors.quoteItems(ids), options.date);
      return;
    }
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
  void showInputs(@Mixin DateOptions options, @Mixin NodeFilter filter)
      throws IOException, InterruptedException {
    Set<String> nodeIds = filter.nodeIds;
    List<NodeInputsBody.Node> nodes =
        options.requestNodes(null).stream()
            .filter(node -> nodeIds == null || nodeIds.contains(node.nodeId()))
            .toList();
    ObjectNode inputs =
        nodeIds == null
            ? (ObjectNode) options.sendRequest("GET", null)
            : Json.MAPPER.createObjectNode();
    if (!nodes.isEmpty()) {
      inputs.set("nodes", Json.MAPPER.valueToTree(nodes));
    }
    spec.commandLine().getOut().println(inputs);
  }

  @Command(name = "clear", description = "Return the date to the schedule's settings.")
  void clearInputs(@Mixin DateOptions options, @Mixin NodeFilter filter)
      throws IOException, InterruptedException {
    Set<String> nodeIds = filter.nodeIds;
    if (nodeIds == null) {
      options.sendRequest("DELETE", null);
    }
    Stream<String> clearedIds =
        nodeIds == null
            ? options.requestNodes(null).stream().map(NodeInputsBody.Node::nodeId)
            : nodeIds.stream();
    long[] empty = {};
    List<NodeInputsBody.Node> nodes =
        clearedIds.map(id -> new NodeInputsBody.Node(id, empty, empty, empty)).toList();
    if (!nodes.isEmpty()) {
      options.requestNodes(new NodeInputsBody(nodes));
    }
  }
}
