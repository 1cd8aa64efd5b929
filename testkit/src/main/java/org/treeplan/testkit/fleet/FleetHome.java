package org.treeplan.testkit.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.PlanOrigin;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.enrollment.Provisioner.ProcessDirectory;
import org.treeplan.node.fault.AgentFaultInjector;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.node.http.Json;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.process.HostRuntime;
import org.treeplan.node.transport.EventLoopScheduler;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * An enrolled home of a fleet, running or stopped, and the record of what it sends. Thread-safe.
 */
final class FleetHome {
  private final String agentId;
  private final ProcessDirectory directory;
  private final EventLoopScheduler thread;

  /**
   * Guards the record. Starting and stopping wait for {@link #thread}, so they use another lock.
   */
  private final Object activityLock = new Object();

  private volatile @Nullable HostRuntime host;
  private @Nullable PlanStore store;
  private volatile AgentFaultInjector.@Nullable Request agentFaults;
  private volatile LinkFaultInjector.@Nullable Request linkFaults;

  private long originMillis = System.currentTimeMillis();
  private long originByteCount;
  private long originMessageCount;
  private int[] answerMillis = new int[8];
  private int answerCount;
  private int backupMillis = -1;

  FleetHome(String agentId, ProcessDirectory directory, EventLoopScheduler thread) {
    this.agentId = agentId;
    this.directory = directory;
    this.thread = thread;
  }

  String getAgentId() {
    return agentId;
  }

  /** Empty while the home is stopped. */
  Optional<HostRuntime> findHost() {
    return Optional.ofNullable(host);
  }

  HostRuntime getHost() {
    return findHost().orElseThrow(() -> createAbsenceError(agentId));
  }

  static RefusedException createAbsenceError(String agentId) {
    return new RefusedException(
        RefusedException.Reason.NOT_FOUND, "agent " + agentId + " is not running in this fleet");
  }

  /** Starts the host from its directories, unless it is running. */
  synchronized void start() throws IOException {
    if (host == null) {
      host =
          HostRuntime.start(
              directory.getConfigDirectory(),
              directory.getDataDirectory(),
              thread.shareThread(),
              (agents, opened) -> store = opened);
      setOutputFault(UnaryOperator.identity());
      Optional.ofNullable(agentFaults).ifPresent(this::setAgentFaults);
      Optional.ofNullable(linkFaults).ifPresent(this::setLinkFaults);
    }
  }

  /** Applies {@code request} now if the home is running, and after each start. */
  void setAgentFaults(AgentFaultInjector.Request request) {
    agentFaults = request;
    findHost().ifPresent(running -> running.getAgentFaults().replaceFaults(request));
  }

  /** Like {@link #setAgentFaults}. */
  void setLinkFaults(LinkFaultInjector.Request request) {
    linkFaults = request;
    findHost().ifPresent(running -> running.getLinkFaults().replaceFaults(request));
  }

  synchronized void stop() {
    Optional<HostRuntime> stopped = findHost();
    host = null;
    store = null;
    stopped.ifPresent(HostRuntime::stop);
  }

  /** Stores the plans for {@code dates}, which must have no open run. */
  synchronized void importPlans(PlanOrigin origin, List<LocalDate> dates) throws IOException {
    Map<Integer, PlanSet> plans =
        Map.of(getHost().getConfig().agents().get(0).number(), origin.loadPlans(agentId));
    for (LocalDate date : dates) {
      Objects.requireNonNull(store).importPlans(date.toString(), plans);
    }
  }

  /** Returns the plans that the running host has last stored for {@code date}. */
  synchronized PlanSet getLatestPlans(LocalDate date) {
    return Objects.requireNonNull(store)
        .findLatest(getHost().getConfig().agents().get(0).number(), date.toString())
        .orElseThrow()
        .getPlans();
  }

  /** Restarts the host with a secret that is not the enrolled one. */
  synchronized void replaceSecret() throws IOException {
    Path file = directory.getConfigDirectory().resolve(HostConfig.FILE_NAME);
    JsonNode config = Json.MAPPER.readTree(file.toFile());
    config.withObject("/agents/0").put("secret", new byte[AgentIdentity.SECRET_BYTES]);
    Files.writeString(file, Json.format(config));
    stop();
    start();
  }

  /** Passes each message that the running host sends through {@code damage}. */
  void setOutputFault(UnaryOperator<Message> damage) {
    getHost()
        .getTransport()
        .injectOutputFault(
            message -> {
              recordMessage(message);
              return damage.apply(message);
            });
  }

  /** Clears the record, whose times then count from {@code nowMillis}. */
  void startMeasurement(long nowMillis) {
    synchronized (activityLock) {
      originMillis = nowMillis;
      originByteCount = countBytes();
      originMessageCount = countMessages();
      answerCount = 0;
      backupMillis = -1;
    }
  }

  int getAnswerCount() {
    synchronized (activityLock) {
      return answerCount;
    }
  }

  /** Returns whether the running host has the final round of {@code date} on its disk. */
  boolean hasStoredResult(String date) {
    return getHost().getRounds().getRounds(date).rounds().stream().anyMatch(KnownRound::isFinal);
  }

  HomeActivity describeActivity(String date) throws IOException {
    long storedMillis = Files.getLastModifiedTime(getHost().getRounds().getFile(date)).toMillis();
    synchronized (activityLock) {
      return new HomeActivity(
          Arrays.copyOf(answerMillis, answerCount),
          backupMillis,
          (int) (storedMillis - originMillis),
          countBytes() - originByteCount,
          countMessages() - originMessageCount);
    }
  }

  private long countBytes() {
    return findHost().map(running -> running.getTransport().getTransferredBytes()).orElse(0L);
  }

  private long countMessages() {
    return findHost()
        .map(running -> running.getTransport().getTransferredMessageCount())
        .orElse(0L);
  }

  private void recordMessage(Message message) {
    synchronized (activityLock) {
      int millis = (int) (System.currentTimeMillis() - originMillis);
      if (message instanceof Message.MemberAnswer) {
        if (answerCount == answerMillis.length) {
          answerMillis = Arrays.copyOf(answerMillis, 2 * answerCount);
        }
        answerMillis[answerCount++] = millis;
      } else if (backupMillis < 0
          && message instanceof Message.Forwarded forwarded
          && forwarded.call() instanceof Call.LedgerRequest call
          && call.request() instanceof Command.StoreBackups store
          && store.run() != Command.StoreBackups.NO_RUN) {
        backupMillis = millis;
      }
    }
  }
}
