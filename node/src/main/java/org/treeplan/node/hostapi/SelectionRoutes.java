package org.treeplan.node.hostapi;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.hostapi.HostSelections.AgentEntry;
import org.treeplan.node.http.Json;
import org.treeplan.node.http.Requests;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.Submission.Annotation;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.host.Selections;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** Answers which plan each agent is counted at in a committed round. */
final class SelectionRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(SelectionRoutes.class);

  /** The selected plan in the shape in which plans are submitted. */
  record SelectedPlan(
      String agentId,
      String run,
      int round,
      @JsonProperty("final") boolean isFinal,
      String countedAs,
      boolean hasNewerPlans,
      @Nullable Integer planIndex,
      @Nullable String id,
      @Nullable Double cost,
      @JsonProperty("default") @Nullable Boolean isDefault,
      OffsetDateTime start,
      Duration duration,
      int slotSeconds,
      String unit,
      int[] values,
      @JsonRawValue @Nullable String payload) {}

  private final Map<Integer, String> agentIds;
  private final HostQueries host;
  private final PlanStore store;

  SelectionRoutes(List<AgentConfig> agents, HostQueries host, PlanStore store) {
    agentIds = agents.stream().collect(Collectors.toMap(AgentConfig::number, AgentConfig::id));
    this.host = host;
    this.store = store;
  }

  CompletableFuture<SelectedPlan> getSelection(AgentConfig agent, String date, Executor executor) {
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

  private SelectedPlan describeSelection(AgentConfig agent, Selections round) {
    RunRequest request = round.request();
    Selection selection =
        round
            .findSelection(agent.number())
            .orElseThrow(
                () ->
                    new RefusedException(
                        Reason.NOT_FOUND,
                        "agent " + agent.id() + " is not in the roster of run " + round.runId()));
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
    int index = selection.planIndex();
    Optional<PlanSet> plans = selection.plans().filter(unused -> index >= 0);
    Annotation annotation =
        plans
            .flatMap(set -> store.findSubmission(agent.number(), request.date(), set))
            .map(submission -> submission.getAnnotation(index))
            .orElse(Annotation.NONE);
    AgentEntry entry = AgentEntry.of(agent.id(), selection);
    return new SelectedPlan(
        agent.id(),
        round.runId(),
        round.round(),
        round.isFinal(),
        entry.countedAs(),
        plans.filter(set -> store.hasNewerPlans(agent.number(), request.date(), set)).isPresent(),
        entry.planIndex(),
        annotation.id().orElse(null),
        plans
            .map(set -> (double) set.getLocalCost(index) / Aggregate.LOCAL_COST_SCALE)
            .orElse(null),
        plans.map(set -> set.getDefaultIndex() == index).orElse(null),
        OffsetDateTime.ofInstant(
            Instant.ofEpochMilli(request.dayStartMillis()), ZoneId.of(request.timeZone())),
        Duration.ofSeconds((long) request.slotSeconds() * request.getSlotCount()),
        request.slotSeconds(),
        "W",
        selection.watts(),
        annotation.payload().orElse(null));
  }
}
