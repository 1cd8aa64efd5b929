package org.treeplan.protocol.host;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;

/** Tells what the runs do with an agent's submissions. Runs on the host's scheduler. */
final class AdmissionService {
  private final LedgerClient ledger;
  private final PlanSource plans;
  private final Map<Integer, AgentIdentity> identities;
  private final Map<Long, HostedRun> runs;

  /** {@code runs} is a live view of the host's unfinished runs. */
  AdmissionService(
      LedgerClient ledger,
      PlanSource plans,
      Map<Integer, AgentIdentity> identities,
      Map<Long, HostedRun> runs) {
    this.ledger = ledger;
    this.plans = plans;
    this.identities = identities;
    this.runs = runs;
  }

  /** See {@link HostQueries#findOpeningMillis}. */
  CompletableFuture<Long> findOpeningMillis(int agent, String date) {
    return ledger
        .fetch(new Query.GetJoin(date, agent), Reply.class)
        .thenApply(reply -> reply instanceof Reply.Join join ? join.openedAtMillis() : 0L);
  }

  /**
   * The member must already know of {@code submitted}. Any join that it has not sent by the time of
   * the reply then has these plans.
   */
  CompletableFuture<Admission> checkAdmission(int agent, String date, PlanSet submitted) {
    return ledger
        .fetch(new Query.GetJoin(date, agent), Reply.class)
        .handle(
            (reply, failure) -> {
              if (reply instanceof Reply.Join join) {
                return classifyPlans(join, agent, date, submitted);
              }
              return failure == null ? Admission.AT_START : Admission.UNKNOWN;
            });
  }

  private Admission classifyPlans(Reply.Join join, int agent, String date, PlanSet submitted) {
    AgentIdentity identity = Objects.requireNonNull(identities.get(agent));
    Function<PlanSet, Long> computeDigest = set -> identity.computeDigest(join.firstRun(), set);
    Optional<Long> digest = Optional.of(computeDigest.apply(submitted));
    boolean isLatest =
        plans
            .findLatestVersion(agent, date, join.openedAtMillis())
            .map(computeDigest)
            .equals(digest);
    // A counted version that is newer than the latest submission is its aligned form.
    boolean isCounted =
        join.digest().equals(digest)
            || (isLatest
                && join.digest()
                    .equals(
                        plans.getVersions(agent, date).stream().findFirst().map(computeDigest)));
    Set<Long> storedDigests =
        plans.getVersions(agent, date).stream().map(computeDigest).collect(Collectors.toSet());
    Optional<HostedRun> run = Optional.ofNullable(runs.get(join.run()));
    // A revision is a delta from the counted plan, so it needs that plan.
    boolean canRevise =
        join.isOpen()
            && join.digest().map(storedDigests::contains).orElse(true)
            && run.filter(hosted -> hosted.isRefusedBy(identity, submitted)).isEmpty();
    if (!canRevise) {
      return isCounted ? Admission.COUNTED : Admission.NEXT_RUN;
    }
    Set<Long> offeredDigests = run.map(hosted -> hosted.getOfferedDigests(agent)).orElse(Set.of());

    if (!isLatest) {
      return isCounted || offeredDigests.contains(digest.get())
          ? Admission.IF_COST_ALLOWS
          : Admission.NEXT_RUN;
    }
    if (!Set.of(digest.get()).containsAll(offeredDigests)) {
      return Admission.IF_COST_ALLOWS;
    }
    if (isCounted) {
      // An uncommitted join from before a restart can have any of the stored plan sets.
      return storedDigests.size() == 1 || run.filter(HostedRun::knowsAllOffers).isPresent()
          ? Admission.COUNTED
          : Admission.IF_COST_ALLOWS;
    }
    return join.hasStarted() || run.filter(HostedRun::hasStarted).isPresent()
        ? Admission.IF_COST_ALLOWS
        : Admission.AT_START;
  }
}
