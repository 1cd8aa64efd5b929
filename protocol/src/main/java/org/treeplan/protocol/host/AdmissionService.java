package org.treeplan.protocol.host;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;

/**
 * Tells what the runs do with an agent's submissions. Runs on the host's scheduler.
 *
 * @param runs a live view of the host's unfinished runs
 */
record AdmissionService(
    LedgerClient ledger,
    PlanSource plans,
    SelectionService selections,
    Map<Integer, AgentIdentity> identities,
    Map<Long, HostedRun> runs) {
  /** See {@link HostQueries#findOpeningMillis}. */
  CompletableFuture<Long> findOpeningMillis(int agent, String date) {
    return ledger
        .fetch(new Query.GetJoin(date, agent), Reply.class)
        .thenApply(reply -> reply instanceof Reply.Join join ? join.openedAtMillis() : 0L);
  }

  /**
   * The member must already know of {@code submitted}. Any reply that it has not sent by the time
   * of the answer then names these plans.
   */
  CompletableFuture<Admission> checkAdmission(int agent, String date, PlanSet submitted) {
    return ledger
        .fetch(new Query.GetJoin(date, agent), Reply.class)
        .thenCompose(
            reply ->
                reply instanceof Reply.Join join
                    ? checkJoin(join, agent, date, submitted)
                    : CompletableFuture.completedFuture(Admission.AT_START))
        .exceptionally(failure -> Admission.UNKNOWN);
  }

  /** A shift and an anchor of different plan sets can add up to a plan of {@code submitted}. */
  private CompletableFuture<Admission> checkJoin(
      Reply.Join join, int agent, String date, PlanSet submitted) {
    Admission admission = classifyPlans(join, agent, date, submitted);
    if (admission != Admission.NEXT_RUN
        || join.isOpen()
        || join.digest().isPresent()
        || plans.getVersions(agent, date).size() < 2) {
      return CompletableFuture.completedFuture(admission);
    }
    return selections
        .queryRound(new Query.RoundSelector(date, true, Optional.empty()))
        .thenApply(
            round ->
                round
                    .selections()
                    .findSelection(agent)
                    .filter(
                        selection ->
                            round.tokens().run() == join.run()
                                && selection.kind() == Selection.Kind.PLAN)
                    .flatMap(Selection::plans)
                    .filter(submitted::hasSameContent)
                    .map(counted -> Admission.COUNTED)
                    .orElse(admission));
  }

  private Admission classifyPlans(Reply.Join join, int agent, String date, PlanSet submitted) {
    AgentIdentity identity = Objects.requireNonNull(identities.get(agent));
    List<PlanSet> versions = plans.getVersions(agent, date);
    Optional<HostedRun> run = Optional.ofNullable(runs.get(join.run()));
    // A revision is a delta from the counted plan, so it needs that plan.
    boolean canRevise =
        join.isOpen()
            && join.digest().stream()
                .allMatch(
                    digest -> identity.findPlans(join.firstRun(), digest, versions).isPresent())
            && run.filter(hosted -> hosted.isRefusedBy(identity, submitted)).isEmpty();
    if (join.digest()
        .filter(digest -> identity.namesPlans(join.firstRun(), digest, submitted, versions))
        .isPresent()) {
      // An uncommitted reply can name any other stored version.
      return canRevise && !versions.stream().allMatch(submitted::hasSameContent)
          ? Admission.IF_COST_ALLOWS
          : Admission.COUNTED;
    }
    if (!canRevise
        || plans
            .findLatestVersion(agent, date, join.openedAtMillis())
            .filter(submitted::hasSameContent)
            .isEmpty()) {
      return Admission.NEXT_RUN;
    }
    // A run with ancestors inherits their anchors, so it counts new plans only in a batch.
    return join.hasStarted()
            || join.firstRun() != join.run()
            || run.filter(HostedRun::hasStarted).isPresent()
        ? Admission.IF_COST_ALLOWS
        : Admission.AT_START;
  }
}
