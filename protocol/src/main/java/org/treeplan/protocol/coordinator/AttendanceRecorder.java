package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.treeplan.protocol.attendance.AgentCondition;
import org.treeplan.protocol.attendance.AttendanceTable;
import org.treeplan.protocol.attendance.AttendanceUpdate;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.attendance.SoftwareInventory;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.CommittedTokens;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.runtime.SoftwareReport;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.token.TokenTable;

/**
 * Commits the differences between the coordinator's {@link Attendance} and the ledger's table, with
 * or without a root. A lost update needs no retry: the next one contains the same differences.
 */
final class AttendanceRecorder {
  private static final long INTERVAL_NANOS = 1_000_000_000;

  /**
   * A larger roster is compared in turns, so that the event loop never waits long for a comparison.
   */
  private static final int SLICE_SIZE = 1 << 16;

  private static final long MIN_SLICE_INTERVAL_NANOS = 150_000_000;

  private static final Codec<TreeHealth> HEALTH = Codec.of(TreeHealth.class);

  private record Observation(AgentCondition condition, String version, Deviation deviation) {}

  private final CoordinatedRun run;
  private final Supplier<TreeHealth> health;

  /**
   * When this recorder first saw a round in the ledger. From then on, hosts probe their gateway
   * often.
   */
  private OptionalLong startedNanos = OptionalLong.empty();

  private long silenceTimeoutNanos;
  private int nextSlice;
  private CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(null);

  AttendanceRecorder(CoordinatedRun run, Supplier<TreeHealth> health) {
    this.run = run;
    this.health = health;
  }

  /** One update is due at the close, after which the coordinator is stopped. */
  void start() {
    long untilCloseNanos = TimeUnit.MILLISECONDS.toNanos(run.getMillisUntilClose());
    long intervalNanos = Math.max(MIN_SLICE_INTERVAL_NANOS, INTERVAL_NANOS / getSliceCount());
    boolean isLast = untilCloseNanos > 0 && untilCloseNanos <= intervalNanos;
    run.scheduler.schedule(isLast ? untilCloseNanos : intervalNanos, () -> commitChanges(isLast));
  }

  private int getSliceCount() {
    return 1 + (run.rosterPolicy.roster().getSize() - 1) / SLICE_SIZE;
  }

  boolean hasUpdateInFlight() {
    return !lastCommit.isDone();
  }

  /** Returns the command that brings the ledger up to date, unless it is. */
  Optional<Command> createCommand() {
    return createCommand(0, run.rosterPolicy.roster().getSize());
  }

  private Optional<Command> createSliceCommand() {
    int start = nextSlice * SLICE_SIZE;
    nextSlice = (nextSlice + 1) % getSliceCount();
    return createCommand(start, Math.min(start + SLICE_SIZE, run.rosterPolicy.roster().getSize()));
  }

  private Optional<Command> createCommand(int start, int end) {
    // The log can abandon the run between two reads, and before this coordinator is stopped.
    synchronized (run.getState()) {
      return run.getState().getCommittedTokens(run.spec.key()).tokens().getSize() == 0
          ? Optional.empty()
          : createUpdate(start, end);
    }
  }

  private Optional<Command> createUpdate(int start, int end) {
    AttendanceTable stored = run.getState().getAttendanceTable(run.spec.key());
    List<AttendanceUpdate.Change> changes = listChanges(stored, start, end);
    TreeHealth reported = health.get();
    TreeHealth latest = reported.rootAgent() < 0 || start > 0 ? stored.getHealth() : reported;
    return changes.isEmpty()
            && Arrays.equals(HEALTH.encode(latest), HEALTH.encode(stored.getHealth()))
        ? Optional.empty()
        : Optional.of(
            new Command.RecordAttendance(
                run.spec.key(), new AttendanceUpdate(stored.revision(), changes, latest)));
  }

  /** An update in flight would void the last one, which therefore follows it. */
  private void commitChanges(boolean isLast) {
    start();
    if (isLast) {
      lastCommit =
          lastCommit.whenComplete(
              (reply, failure) ->
                  run.scheduler.execute(() -> createCommand().ifPresent(this::commit)));
    } else if (lastCommit.isDone()) {
      createSliceCommand().ifPresent(this::commit);
    }
  }

  private void commit(Command command) {
    lastCommit = run.environment.ledger().execute(command);
  }

  private List<AttendanceUpdate.Change> listChanges(AttendanceTable stored, int start, int end) {
    List<SoftwareReport.HostGroup> groups =
        run.environment
            .ledger()
            .getSoftware()
            .listHostGroups(run.environment.wallClockMillis().getAsLong());

    CommittedTokens committed = run.getState().getCommittedTokens(run.spec.key());
    long nowNanos = run.scheduler.getNanoTime();
    if (startedNanos.isEmpty() && committed.round() >= 0) {
      startedNanos = OptionalLong.of(nowNanos);
    }
    silenceTimeoutNanos = run.getHostSilenceNanos();
    Map<Observation, IntStream.Builder> changedAgents = new LinkedHashMap<>();
    SoftwareReport.HostGroup group = null;
    for (int agent = start; agent < end; agent++) {
      AgentCondition previous = stored.getCondition(agent);
      if (agent == start || run.getHost(agent) != run.getHost(agent - 1)) {
        group = SoftwareInventory.findGroup(groups, run.getHost(agent)).orElse(null);
      }
      AgentCondition condition =
          group == null || group.isCompatible()
              ? observeCondition(agent, previous.withoutRevision(), nowNanos)
              : AgentCondition.WRONG_WIRE_VERSION;
      Deviation deviation =
          committed.hasTotal(run.spec.request())
              ? observeDeviation(agent, stored.getDeviation(agent), condition, committed.tokens())
              : Deviation.NONE;
      String version = group == null ? "" : group.version();
      boolean hasNewVersion =
          condition.isInContact()
              && !version.isEmpty()
              && !version.equals(stored.getVersion(agent))
              && stored.canStoreVersion(version);
      if (condition != previous || deviation != stored.getDeviation(agent) || hasNewVersion) {
        changedAgents
            .computeIfAbsent(
                new Observation(condition, version, deviation), unused -> IntStream.builder())
            .add(agent);
      }
    }
    List<AttendanceUpdate.Change> changes = new ArrayList<>();
    changedAgents.forEach(
        (observed, agents) ->
            changes.add(
                new AttendanceUpdate.Change(
                    observed.condition(),
                    observed.version(),
                    agents.build().toArray(),
                    observed.deviation())));
    return changes;
  }

  /** An idle root polls no settled member, and a dead connection stays open for minutes. */
  private boolean isHostSilent(int agent, long nowNanos) {
    long sinceNanos = nowNanos - silenceTimeoutNanos;
    return startedNanos.orElse(nowNanos) - sinceNanos < 0
        && !run.routes.isActiveSince(run.getHost(agent), sinceNanos);
  }

  /**
   * Only an answer ends a deviation. An agent that has been offline since before round 0 has never
   * waited for an update.
   */
  private Deviation observeDeviation(
      int agent, Deviation previous, AgentCondition condition, TokenTable committed) {
    return switch (run.attendance.getStatus(agent)) {
      case UNKNOWN, FAULTY -> previous;
      case NO_PLANS, UNRESOLVED, REFUSING -> Deviation.NONE;
      case WAITING, OPTED_OUT, ACTIVE -> {
        if (committed.isJoined(agent)) {
          yield run.waitingMembers.getDeviation(committed, agent);
        }
        yield condition.isInContact() ? Deviation.COUNTABLE : previous;
      }
    };
  }

  /**
   * An agent that has not yet answered this coordinator keeps what the previous one recorded. A
   * delivery run has reached every agent that has answered once.
   */
  private AgentCondition observeCondition(int agent, AgentCondition previous, long nowNanos) {
    MemberStatus status = run.attendance.getStatus(agent);
    AgentCondition answered =
        switch (status) {
          case UNKNOWN -> previous;
          case NO_PLANS -> AgentCondition.NO_PLANS;
          case WAITING, OPTED_OUT, ACTIVE -> AgentCondition.HAS_PLANS;
          case UNRESOLVED -> AgentCondition.LOST_PLANS;
          case REFUSING ->
              run.rosterPolicy.protectsAgent(agent)
                  ? AgentCondition.REFUSING
                  : AgentCondition.TOO_FEW_ENROLLED;
          case FAULTY -> AgentCondition.FAULTY;
        };
    boolean hasLostContact =
        status != MemberStatus.FAULTY
            && !run.spec.request().getKind().countsReadings()
            && answered.isInContact()
            && (!run.attendance.wasReachableAtLastReply(agent) || isHostSilent(agent, nowNanos));
    return hasLostContact ? AgentCondition.UNREACHABLE : answered;
  }
}
