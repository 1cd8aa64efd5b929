package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Deposit;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.runtime.CancellableScheduler;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.StepWait;
import org.treeplan.protocol.timing.Timeouts;

/**
 * One epoch's requests for {@link Deposit}s. The plans of an update are not novel once their tokens
 * are recorded, so a total that was lost then would keep {@code min_movers} homes per zone waiting.
 *
 * <pre>
 * the root masks the round -> deputies verify the mask -> (record) -> the root or a deputy reveals
 * </pre>
 */
final class Deputies {
  /** Deputies are among the collector candidates of this cohort, which every tree has. */
  private static final int DEPUTY_COHORT = 1;

  /** As many deputies as it takes to confirm an accusation of the root. */
  private static final int DEPUTY_COUNT = 3;

  private final CoordinatedRun run;
  private final Scheduler scheduler;
  private final RoleCalls calls;
  private final Party root;
  private final Supplier<Layout> layout;
  private final Consumer<String> endEpoch;

  Deputies(
      CoordinatedRun run,
      Scheduler scheduler,
      RoleCalls calls,
      Party root,
      Supplier<Layout> layout,
      Consumer<String> endEpoch) {
    this.run = run;
    this.scheduler = scheduler;
    this.calls = calls;
    this.root = root;
    this.layout = layout;
    this.endEpoch = endEpoch;
  }

  /**
   * Passes on the root's round {@code number} with the copies of its mask that deputies have
   * verified; empty if there is none. Ends the epoch instead if the root fails.
   */
  void requestDeposit(
      long id,
      int number,
      long[] checksums,
      long addedLimitWatts,
      BitSet updatedAgents,
      Consumer<Optional<Deposit>> onDeposit) {
    List<Party> deputies = chooseDeputies();
    if (deputies.isEmpty()) {
      onDeposit.accept(Optional.empty());
      return;
    }
    new DecisionCall(run, scheduler, calls, root, endEpoch)
        .startRelaxed(
            new RoleTask.SealRound(
                number, new Scope(id, layout.get().getNumber(), DEPUTY_COHORT), deputies),
            result -> {
              if (!(result instanceof RoleResult.SealedRound sealed)) {
                endEpoch.accept("it has restarted, or reports damaged input");
              } else if (sealed.masks().size() != deputies.size()
                  || !isWellFormed(sealed.maskedRound(), checksums.length)) {
                run.environment.drops().recordDrop(DropReason.CHECKSUM);
                run.attendance.excludeFaulty(root.agent(), "its masked round is damaged");
                endEpoch.accept("it is faulty");
              } else {
                List<Deposit.Copy> copies =
                    IntStream.range(0, deputies.size())
                        .mapToObj(
                            index ->
                                new Deposit.Copy(
                                    deputies.get(index),
                                    new Sealed(
                                        root.agent(),
                                        DEPUTY_COHORT,
                                        sealed.masks().get(index).ciphertext())))
                        .toList();
                verifyDeposit(
                    new Deposit(
                        id,
                        sealed.maskedRound(),
                        copies,
                        checksums,
                        addedLimitWatts,
                        updatedAgents),
                    StepWait.Completeness.ANY,
                    onDeposit);
              }
            });
  }

  private boolean isWellFormed(RoundProposal masked, int zoneCount) {
    return masked.total().length == Aggregate.getWidth(run.spec.request().getSlotCount())
        && masked.findChecksums().filter(checksums -> checksums.length == zoneCount).isPresent()
        && DecisionChecker.isValid(run.spec, masked);
  }

  /** Passes on the round of {@code deposit}, or empty if no deputy can reveal it in time. */
  void requestRound(Deposit deposit, Consumer<Optional<RoundProposal>> onRound) {
    CancellableScheduler timers = new CancellableScheduler(scheduler);
    Consumer<Optional<RoundProposal>> finish =
        round -> {
          if (!timers.isCancelled()) {
            timers.cancel();
            onRound.accept(round);
          }
        };
    long untilCloseNanos = TimeUnit.MILLISECONDS.toNanos(run.getMillisUntilClose());
    // Near the close, no other round could replace this one, and the ledger limits the wait.
    timers.schedule(
        untilCloseNanos < Timeouts.MAX_LATENCY_NANOS
            ? Timeouts.MAX_LATENCY_NANOS
            : Math.min(Timeouts.MAX_LATENCY_NANOS, untilCloseNanos / 4),
        () -> finish.accept(Optional.empty()));
    List<Deposit.Copy> pending = new ArrayList<>(deposit.copies());
    for (Deposit.Copy copy : deposit.copies()) {
      sendRepeatedly(
          calls.createRequest(
              copy.deputy(),
              new RoleTask.RevealDeposit(deposit.id(), copy.mask()),
              result -> {
                pending.remove(copy);
                Optional<RoundProposal> round = findIntactRound(deposit, copy.deputy(), result);
                if (round.isPresent() || pending.isEmpty()) {
                  finish.accept(round);
                }
              }),
          timers);
    }
  }

  /** Excludes a {@code deputy} that reveals another mask than it has verified. */
  private Optional<RoundProposal> findIntactRound(
      Deposit deposit, Party deputy, RoleResult result) {
    if (!(result instanceof RoleResult.RevealedMask revealed)) {
      return Optional.empty();
    }
    RoundProposal round = revealed.mask().unmaskRound(deposit.maskedRound());
    if (round.matchesChecksums(deposit.checksums())) {
      return Optional.of(round);
    }
    run.environment.drops().recordDrop(DropReason.CHECKSUM);
    run.attendance.excludeFaulty(deputy.agent(), "the mask that it reveals as a deputy is damaged");
    return Optional.empty();
  }

  /** After a change of the leader, the deputy may still be looking for a gateway. */
  private void sendRepeatedly(Call.RoleRequest request, Scheduler timers) {
    run.sendRequest(request);
    timers.schedule(Timeouts.RESEND_NANOS, () -> sendRepeatedly(request, timers));
  }

  /** Returns agents on different hosts, none of which is the root's. */
  private List<Party> chooseDeputies() {
    List<Party> deputies = new ArrayList<>();
    Set<Integer> hosts = new HashSet<>(Set.of(run.getHost(root.agent())));
    for (int count = 0; count < DEPUTY_COUNT; count++) {
      layout
          .get()
          .chooseCollector(DEPUTY_COHORT, agent -> !hosts.contains(run.getHost(agent)))
          .ifPresent(
              deputy -> {
                deputies.add(deputy);
                hosts.add(run.getHost(deputy.agent()));
              });
    }
    return deputies;
  }

  /** One deputy suffices, so slow ones are awaited only if none has been prompt. */
  private void verifyDeposit(
      Deposit deposit, StepWait.Completeness completeness, Consumer<Optional<Deposit>> onDeposit) {
    List<Deposit.Copy> copies = deposit.copies();
    long[] maskChecksums = deposit.maskedRound().findChecksums().orElseThrow();
    Arrays.setAll(maskChecksums, zone -> maskChecksums[zone] - deposit.checksums()[zone]);
    calls.callAll(
        CoordinatedRun.Step.COLLECT,
        copies.stream()
            .map(
                copy ->
                    new RoleCalls.Assignment(
                        copy.deputy(),
                        new RoleTask.VerifyDeposit(deposit.id(), copy.mask(), maskChecksums)))
            .toList(),
        RoleResult.DepositVerified.class,
        new StepWait(completeness, 0, 0),
        results -> {
          List<Deposit.Copy> verified =
              IntStream.range(0, copies.size())
                  .filter(index -> results.get(index).isPresent())
                  .mapToObj(copies::get)
                  .toList();
          if (run.attendance.isFaulty(root.agent())) {
            endEpoch.accept("its round does not match the tokens");
          } else if (verified.isEmpty() && completeness == StepWait.Completeness.ANY) {
            verifyDeposit(deposit, StepWait.Completeness.MOST, onDeposit);
          } else {
            onDeposit.accept(
                verified.isEmpty() ? Optional.empty() : Optional.of(deposit.withCopies(verified)));
          }
        });
  }
}
