package org.treeplan.protocol.agent;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Request;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.protocol.topology.RosterIndex;
import org.treeplan.protocol.topology.Team;
import org.treeplan.protocol.topology.Topology;

/**
 * One agent's access to time, other agents and the ledger in one run. All its events pass through
 * here.
 */
public final class AgentContext {
  private final RunContext run;
  private final int index;
  private final int agentNumber;
  private int generation;

  public AgentContext(RunContext run, int index) {
    this.run = run;
    this.index = index;
    this.agentNumber = run.roster().getAgentNumber(index);
  }

  /** Returns this agent's roster index. */
  public int getIndex() {
    return index;
  }

  public RunSpec getSpec() {
    return run.spec();
  }

  public RunRequest getRequest() {
    return run.spec().request();
  }

  public RosterIndex getRoster() {
    return run.roster();
  }

  public Topology getTopology(int layout) {
    return run.topologies().getTopology(run.spec(), layout);
  }

  public Team getTeam(Scope scope) {
    return getTopology(scope.layout()).getTeam(scope.cohort(), scope.team(), scope.root());
  }

  public long getNanoTime() {
    return run.scheduler().getNanoTime();
  }

  /** Returns a number that changes when the agent stops or crashes, which cancels its timers. */
  public int getGeneration() {
    return generation;
  }

  public void stop() {
    generation++;
  }

  public void send(Scope scope, int to, AgentMessage body) {
    run.network()
        .send(
            run.roster().getHost(to),
            new Message.Envelope(run.spec().key(), scope, index, to, body));
  }

  public void sendToReplicas(Message message) {
    run.network().getReplicas().forEach(replica -> run.network().send(replica, message));
  }

  /** Runs an event of this agent now, unless an injected fault delays or drops it. */
  public void dispatch(Runnable event) {
    long delayNanos = run.faults().getDelayNanos(agentNumber);
    if (delayNanos == 0) {
      event.run();
    } else if (delayNanos == AgentFaults.OFFLINE) {
      stop();
    } else {
      run.scheduler().schedule(delayNanos, bindToGeneration(event));
    }
  }

  public void schedule(long delayNanos, Runnable task) {
    run.scheduler().schedule(delayNanos, bindToGeneration(() -> dispatch(task)));
  }

  /** Repeats {@code request} until the ledger gives a definite answer or the agent stops. */
  public void callLedger(Request request, Consumer<Reply> callback) {
    int expectedGeneration = generation;
    run.ledger()
        .call(
            request,
            reply -> {
              if (generation != expectedGeneration) {
                return;
              }
              if (LedgerClient.isUnavailable(reply)) {
                callLedger(request, callback);
              } else {
                dispatch(() -> callback.accept(reply));
              }
            });
  }

  /** Fetches the enrollments at the roster {@code indexes}, and maps each one in the background. */
  public <T> CompletableFuture<List<T>> mapAgents(
      int[] indexes, Function<Reply.PublicAgent, T> mapper) {
    return run.directory()
        .lookUp(Arrays.stream(indexes).mapToObj(run.roster()::getAgentNumber).toList())
        .thenCompose(
            agents -> {
              List<CompletableFuture<T>> results =
                  agents.stream()
                      .map(
                          agent ->
                              CompletableFuture.completedFuture(agent)
                                  .<T>thenApplyAsync(mapper, run.background()))
                      .toList();
              return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                  .thenApply(unused -> results.stream().map(CompletableFuture::join).toList());
            });
  }

  /** Returns a task that does nothing if this agent has stopped or crashed since this call. */
  public Runnable bindToGeneration(Runnable task) {
    int expectedGeneration = generation;
    return () -> {
      if (generation == expectedGeneration) {
        task.run();
      }
    };
  }
}
