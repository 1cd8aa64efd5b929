package org.treeplan.testkit.privacy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.privacy.Part;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Violation;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RoundChecker;

/**
 * Records what the operator and each home of a simulation can read, and checks it against the
 * agents' true plans. {@code DisclosureMutationTest} and {@code PrivacyMutationTest} show that each
 * check can fail:
 *
 * <ul>
 *   <li>No linear combination of a date's seen totals leaves too few homes, a root reveals only
 *       recorded totals, and a repeated date has the same round 0.
 *   <li>Every sum that a party can open, with all its roles, has no change or k in each part.
 *   <li>No mask is sealed to the operator, and no total to a deputy. No nonce, mask or pad is
 *       reused, and replies have one length and uniform bits.
 * </ul>
 */
public final class PrivacyAudit implements Observer {
  private final RoundChecker rounds;
  private final Parties parties;
  private final ObserverAudit observer;
  private final BackupChecker backups = new BackupChecker();
  private final Map<Long, RunTranscript> transcriptsByRun = new LinkedHashMap<>();

  private PrivacyAudit(CheckedCluster cluster) {
    rounds = cluster.getRounds();
    parties = new Parties(cluster.getSimulation());
    observer = new ObserverAudit(cluster, parties);
  }

  /** Starts to audit {@code cluster}, whose machines must not be started yet. */
  public static PrivacyAudit observeCluster(CheckedCluster cluster) {
    PrivacyAudit audit = new PrivacyAudit(cluster);
    cluster.getSimulation().addObserver(new PadAudit(audit.parties));
    cluster.getSimulation().addObserver(audit);
    cluster.getSimulation().addObserver(audit.observer);
    return audit;
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.Forwarded && !Peers.isHost(from) && !Peers.isHost(to)) {
      return;
    }
    recordKey(from, message);
    if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.LedgerRequest request
        && request.request() instanceof Command.StoreBackups store) {
      backups.checkUpload(store);
    }
    findRun(message)
        .ifPresent(
            run ->
                transcriptsByRun
                    .computeIfAbsent(
                        run, unused -> new RunTranscript(rounds.getRun(run), rounds, parties))
                    .recordMessage(from, to, message));
  }

  /** A faulty device's key can arrive changed. */
  @Override
  public void onDeliver(int from, int to, Message message) {
    recordKey(from, message);
  }

  /**
   * Returns every sum that a party can open so far, in order of time. Throws a {@link Violation} if
   * one of them or a combination of seen totals has too few homes.
   *
   * @param slots slots that every home affects. The equations of each are also solved alone
   */
  public List<OpenedSum> verifyOpenableSums(int... slots) {
    List<OpenedSum> sums =
        transcriptsByRun.values().stream()
            .flatMap(run -> run.verifyOpenableSums().stream())
            .toList();
    List<DisclosureAudit.Remainder> leaks =
        observer.findRemainders(DisclosureAudit::getMinHomeCount, slots);
    Violation.require(
        leaks.isEmpty(),
        Violation.Invariant.PRIVATE,
        () ->
            leaks.stream()
                .limit(Part.values().length)
                .map(DisclosureAudit.Remainder::describe)
                .collect(Collectors.joining("; ")));
    return sums;
  }

  /**
   * Throws a {@link Violation} unless round 0 of each date follows from that of the first. Call it
   * if the homes have behaved alike on all dates: a choice of the protocol that varied then would
   * give the operator a new equation in their default plans every day.
   */
  public void verifyRepeatedDates() {
    observer
        .findNewRoundZero()
        .ifPresent(
            remainder ->
                Violation.require(false, Violation.Invariant.PRIVATE, remainder::describe));
  }

  ObserverAudit getObserver() {
    return observer;
  }

  private void recordKey(int from, Message message) {
    if (message instanceof Message.MemberAnswer answer) {
      parties.recordKey(from, answer.member().publicKey());
    } else if (Peers.isHost(from)
        && message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.RoleResponse response) {
      parties.recordKey(from, response.sender().publicKey());
    }
  }

  private static OptionalLong findRun(Message message) {
    if (message instanceof Message.RelayPoll poll) {
      return OptionalLong.of(poll.poll().getRun());
    } else if (message instanceof Message.HostPoll poll) {
      return OptionalLong.of(poll.poll().getRun());
    } else if (message instanceof Message.MemberAnswer answer) {
      return OptionalLong.of(answer.run());
    } else if (message instanceof Message.RelayReply reply) {
      return OptionalLong.of(reply.run());
    }
    return message instanceof Message.Forwarded forwarded
        ? findRun(forwarded.call())
        : OptionalLong.empty();
  }

  private static OptionalLong findRun(Call call) {
    if (call instanceof Call.RoleRequest request && !(request.task() instanceof RoleTask.Invite)) {
      return OptionalLong.of(request.run());
    } else if (call instanceof Call.RoleResponse response) {
      return OptionalLong.of(response.run());
    }
    return OptionalLong.empty();
  }
}
