package org.treeplan.node.hostapi;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.http.Json;
import org.treeplan.node.http.Requests;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.host.Selections;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** Answers which plan each agent is counted at in a committed round. */
final class SelectionRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(SelectionRoutes.class);
  static final String WRONG_SECRET_MESSAGE =
      "a secret in host.json is not the enrolled one; restore that file from a backup, or ask the operator for a replacement token";

  record Body(
      String agentId,
      String run,
      int round,
      @JsonProperty("final") boolean isFinal,
      String countedAs,
      @JsonUnwrapped SelectedPlan plan) {}

  private final Map<Integer, String> agentIds;
  private final HostQueries host;
  private final PlanStore store;

  SelectionRoutes(List<AgentConfig> agents, HostQueries host, PlanStore store) {
    agentIds = agents.stream().collect(Collectors.toMap(AgentConfig::number, AgentConfig::id));
    this.host = host;
    this.store = store;
  }

  CompletableFuture<Body> getSelection(AgentConfig agent, String date, Executor executor) {
    if (!host.hasEnrolledSecret(agent.number())) {
      throw new RefusedException(Reason.UNAVAILABLE, WRONG_SECRET_MESSAGE);
    }
    var query = host.getSelectionsForDate(Requests.parseDate("date", date).toString());
    return query.handleAsync((round, error) -> describeSelection(agent, query.join()), executor);
  }

  void listSelections(Context context) {
    String round = context.queryParam("round");
    streamJson(
        context,
        host.getSelections(
            context.pathParam("id"),
            round == null
                ? OptionalInt.empty()
                : OptionalInt.of(Requests.parseNonNegativeInt("round", round))),
        selections -> HostSelections.of(selections, agentIds));
  }

  /** Serializes on a server thread, because {@code query} completes on the protocol's thread. */
  private static void streamJson(
      Context context,
      CompletableFuture<Selections> query,
      Function<Selections, Object> createBody) {
    context.future(
        () ->
            query.handleAsync(
                (selections, error) -> {
                  Object body = createBody.apply(query.join());
                  try {
                    Json.MAPPER.writeValue(
                        context.contentType(ContentType.APPLICATION_JSON).res().getOutputStream(),
                        body);
                  } catch (IOException e) {
                    LOG.debug("The client closed its connection", e);
                  }
                  return body;
                },
                context.req().getAsyncContext()::start));
  }

  private Body describeSelection(AgentConfig agent, Selections round) {
    RunRequest request = round.request();
    Selection selection =
        round
            .findSelection(agent.number())
            .orElseThrow(
                () ->
                    new RefusedException(
                        Reason.NOT_FOUND,
                        "agent "
                            + agent.id()
                            + " is not in the roster of run "
                            + round.runId()
                            + ": this device enrolled after the date's first run had opened, and takes part from the next date"));
    if (selection.kind() == Selection.Kind.UNRESOLVED) {
      throw new RefusedException(
          Reason.CONFLICT,
          "run "
              + round.runId()
              + " counts agent "
              + agent.id()
              + " at a plan that this host no longer has; submit the same plans for "
              + request.date()
              + " again");
    }
    return new Body(
        agent.id(),
        round.runId(),
        round.round(),
        round.isFinal(),
        HostSelections.formatKind(selection.kind()),
        SelectedPlan.describe(selection, store, request));
  }
}
