package org.treeplan.protocol.host;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.Candidates;
import org.treeplan.protocol.member.RunSlots;
import org.treeplan.protocol.member.TokenResolver;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;

/**
 * Tells what the runs do with an agent's submissions. Runs on the host's scheduler.
 *
 * @param runs a live view of the host's unfinished runs
 */
record AdmissionService(
    LedgerClient ledger,
    HostEnvironment environment,
    RoundSynchronizer synchronizer,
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
   * of the answer then names one of these plans.
   */
  CompletableFuture<Admission> checkAdmission(int agent, String date, PlanSet submitted) {
    AgentIdentity identity = Objects.requireNonNull(identities.get(agent));
    return ledger
        .fetch(new Query.GetJoin(date, agent), Reply.class)
        .thenCompose(
            reply ->
                reply instanceof Reply.Join join
                    ? checkJoin(join, identity, date, submitted)
                    : CompletableFuture.completedFuture(Admission.AT_START))
        .exceptionally(failure -> Admission.UNKNOWN);
  }

  private CompletableFuture<Admission> checkJoin(
      Reply.Join join, AgentIdentity identity, String date, PlanSet submitted) {
    if (join.isOpen()) {
      return CompletableFuture.completedFuture(classifyInOpenRun(join, identity, date, submitted));
    } else if (join.token().isEmpty()) {
      return CompletableFuture.completedFuture(Admission.NEXT_RUN);
    }
    RoundStore store = environment.rounds();
    return store
        .getRounds(date)
        .findRound(join.run())
        .filter(
            round ->
                round.findToken(identity.getNumber()).equals(join.token().map(Token::withoutTag)))
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> synchronizer.fetchResult(date))
        .thenApply(
            round ->
                round.run() == join.run() && isCounted(round, identity, submitted)
                    ? Admission.COUNTED
                    : Admission.NEXT_RUN);
  }

  private boolean isCounted(KnownRound round, AgentIdentity identity, PlanSet submitted) {
    KnownRounds known = environment.rounds().getRounds(round.request().date());
    return new RoundReader(round, known, environment.plans())
        .findInstruction(identity, findSubmitted(identity, round.request(), submitted))
        .filter(instruction -> !instruction.isWaiting())
        .flatMap(instruction -> instruction.plan().plans())
        .filter(submitted::hasSameContent)
        .isPresent();
  }

  private Admission classifyInOpenRun(
      Reply.Join join, AgentIdentity identity, String date, PlanSet submitted) {
    Optional<HostedRun> run = Optional.ofNullable(runs.get(join.run()));
    if (run.isPresent()) {
      RunSlots slots = run.get().getSlots();
      if (run.get().isRefusedBy(identity, submitted)
          || findSubmitted(identity, slots.getRequest(), submitted).isEmpty()) {
        return Admission.NEXT_RUN;
      }
      if (join.token().isPresent()) {
        int agent = identity.getNumber();
        List<PlanSet> versions = environment.plans().getVersions(agent, date);
        Optional<TokenResolver.Match> match =
            new TokenResolver(
                    identity,
                    slots,
                    versions,
                    environment.rounds().getRounds(date).getHistory(agent))
                .resolveToken(join.token().get());
        if (match.isEmpty()) {
          // An update is a delta from the counted plan, so it needs that plan.
          return Admission.NEXT_RUN;
        } else if (match.get().plans().isPresent()
            && versions.stream().allMatch(submitted::hasSameContent)) {
          // With any other stored version, an uncommitted token could name one of its plans.
          return Admission.COUNTED;
        }
      }
    }
    boolean hasStarted =
        join.hasStarted()
            || join.firstRun() != join.run()
            || run.filter(HostedRun::hasStarted).isPresent();
    if (!hasStarted) {
      return Admission.AT_START;
    }
    return join.hasGateClosed() ? Admission.IF_COST_ALLOWS : Admission.BEFORE_GATE;
  }

  private Optional<Candidates> findSubmitted(
      AgentIdentity identity, RunRequest request, PlanSet submitted) {
    return environment
        .plans()
        .findCandidates(identity.getNumber(), request)
        .filter(latest -> latest.plans().hasSameContent(submitted));
  }
}
