package org.treeplan.protocol.ledger;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.ReplicatedLog;

/**
 * The state that every replica builds from the log. Thread-safe. Its reads are local; {@link
 * Ledger#read} makes them linearizable.
 */
public final class LedgerState implements ReplicatedLog.StateMachine {

  private final Map<String, String> settings = new TreeMap<>();

  /** The latest heartbeat of each run. Advisory and not replicated. */
  private final Map<Long, Message.Heartbeat> heartbeats = new HashMap<>();

  private final Supplier<AppendBuffer> bufferFactory;
  private Registry registry;
  private RunCatalog runs;

  /** Creates the state before the first command. All replicas start from equal registries. */
  public LedgerState(Registry initialRegistry, Supplier<AppendBuffer> bufferFactory) {
    this.bufferFactory = bufferFactory;
    registry = initialRegistry;
    runs = new RunCatalog(bufferFactory, false);
  }

  /** Creates a state that keeps encrypted backups on the heap. */
  public LedgerState(Registry initialRegistry) {
    this(initialRegistry, HeapBuffer::new);
  }

  @Override
  public byte[] apply(byte[] command, long leaderTimeMillis) {
    LedgerFormat.Entry entry = LedgerFormat.decodeEntry(command);
    Reply reply;
    try {
      reply = applyEntry(entry, leaderTimeMillis);
    } catch (RefusedException e) {
      reply = new Reply.Refused(e.getReason(), e.getMessage());
    }
    return LedgerFormat.REPLY.encode(reply);
  }

  @Override
  public synchronized ReplicatedLog.Snapshot captureSnapshot() {
    List<Command.PutSetting> entries =
        settings.entrySet().stream()
            .map(entry -> new Command.PutSetting(entry.getKey(), entry.getValue()))
            .toList();
    return LedgerFormat.captureSnapshot(
        new LedgerFormat.Content(
            new LedgerFormat.Head(registry.createSnapshot(), entries, runs.isRestored()),
            List.copyOf(runs.getAll())));
  }

  @Override
  public synchronized void readSnapshot(InputStream input) throws IOException {
    LedgerFormat.Content snapshot = LedgerFormat.readSnapshot(input, bufferFactory);
    registry = new Registry(snapshot.head().registry());
    settings.clear();
    snapshot.head().settings().forEach(setting -> settings.put(setting.key(), setting.value()));
    runs.getAll().forEach(run -> run.getBackupTable().clear());
    runs = new RunCatalog(bufferFactory, snapshot.head().isRestored());
    snapshot.runs().forEach(runs::add);
  }

  /** Returns all runs, oldest first. */
  public synchronized List<RunStatus> listRuns() {
    return runs.getAll().stream().map(this::getStatus).toList();
  }

  /** Returns a run, or throws {@link RefusedException}. */
  public synchronized RunStatus getRun(String id) {
    return getStatus(runs.getById(id));
  }

  /** Returns the retained rounds in ascending order: all of them, or round 0 and the final one. */
  public synchronized List<Round> getRounds(String id) {
    return runs.getById(id).getRounds();
  }

  /** Throws the {@link RefusedException}, if any, that opening {@code request} would get now. */
  public synchronized void validateRun(RunRequest request, long nowMillis) {
    runs.validateRequest(request, registry.createRoster(), nowMillis);
  }

  public synchronized <T> T readRegistry(Function<Registry, T> reader) {
    return reader.apply(registry);
  }

  public synchronized Optional<String> findSetting(String key) {
    return Optional.ofNullable(settings.get(key));
  }

  synchronized <T> T readRuns(Function<RunCatalog, T> reader) {
    return reader.apply(runs);
  }

  synchronized void recordHeartbeat(Message.Heartbeat heartbeat) {
    heartbeats.put(heartbeat.run(), heartbeat);
  }

  synchronized Message.RunSummary summarizeRun(RunRecord run) {
    RunStatus status = getStatus(run);
    return new Message.RunSummary(
        run.getSpec().key(),
        status.id(),
        status.phase(),
        status.epoch(),
        findHeartbeat(run).map(Message.Heartbeat::layout).orElse(0),
        status.agentCount());
  }

  private Optional<Message.Heartbeat> findHeartbeat(RunRecord run) {
    return Optional.ofNullable(heartbeats.get(run.getSpec().key()));
  }

  synchronized RunStatus getStatus(RunRecord run) {
    return run.getStatus(
        findHeartbeat(run).map(Message.Heartbeat::health).orElse(TreeHealth.UNKNOWN));
  }

  private synchronized Reply applyEntry(LedgerFormat.Entry entry, long nowMillis) {
    Command command = entry.command();
    if (command instanceof Command.Fenced fenced) {
      applyFenced(fenced, nowMillis);
    } else if (command instanceof Command.OpenRun open) {
      RunRecord run = runs.openRun(open.request(), registry, nowMillis);
      runs.applyRetention(nowMillis);
      return new Reply.Opened(run.getSpec().id());
    } else if (command instanceof Command.Administer administer) {
      registry.apply(administer.command(), nowMillis);
    } else if (command instanceof Command.PutSetting setting) {
      settings.compute(
          setting.key(), (key, previous) -> setting.value().isEmpty() ? null : setting.value());
    } else if (command instanceof Command.ApplyDeadlines deadlines) {
      runs.getByKey(deadlines.run()).applyDeadlines(nowMillis);
    } else if (command instanceof Command.ClaimEpoch claim) {
      runs.getByKey(claim.run()).claimEpoch(claim);
    } else if (command instanceof Command.MarkRestored) {
      runs.markRestored();
    } else if (command instanceof Command.StoreBackups store) {
      RunRecord run = runs.getByKey(store.run());
      if (runs.acceptsBackups(run, nowMillis)) {
        run.getBackupTable().addBackups(store.backups());
      }
    }
    return new Reply.Done();
  }

  private void applyFenced(Command.Fenced command, long nowMillis) {
    RunRecord run = runs.getByKey(command.run());
    run.applyDeadlines(nowMillis);
    run.requireEpoch(command.epoch());
    if (command instanceof Command.CommitRound commit) {
      run.commit(commit, nowMillis);
    } else if (command instanceof Command.RecordJoins joins) {
      run.recordJoins(joins.batch());
    } else if (command instanceof Command.StartRun) {
      run.start(nowMillis);
    } else if (command instanceof Command.FinalizeRun) {
      run.finalizeRun(nowMillis);
    }
  }
}
