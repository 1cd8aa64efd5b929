package org.treeplan.protocol.agent;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.authority.RunAuthority;
import org.treeplan.protocol.authority.RunKey;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;

/** One agent's key and its view of one run, from the agent's start until it stops or crashes. */
public final class AgentContext {
  private final RunContext run;
  private final int index;
  private @Nullable RunKey key;
  private boolean isStopped;

  public AgentContext(RunContext run, int index) {
    this.run = run;
    this.index = index;
  }

  /** Returns this agent's roster index. */
  public int getIndex() {
    return index;
  }

  /** Returns whether this agent has a rest day: see {@link org.treeplan.core.plan.Burden}. */
  public boolean isResting() {
    return run.restingAgentNumbers().contains(run.rosterPolicy().roster().getAgentNumber(index));
  }

  public RunSpec getSpec() {
    return run.spec();
  }

  public RunRequest getRequest() {
    return run.spec().request();
  }

  public RosterPolicy getRosterPolicy() {
    return run.rosterPolicy();
  }

  public RunAuthority getAuthority() {
    return run.authority();
  }

  public RandomGenerator getRandom() {
    return run.random();
  }

  public DropCounter getDrops() {
    return run.drops();
  }

  public RunKey getKey() {
    if (key == null) {
      key = new RunKey(run.cryptography(), run.random(), run.spec().key(), index);
    }
    return key;
  }

  /** Cancels the agent's pending tasks. */
  public void stop() {
    isStopped = true;
  }

  public void schedule(long delayNanos, Runnable task) {
    run.scheduler().schedule(delayNanos, () -> runUnlessStopped(task));
  }

  /** Runs {@code task} after the earlier background tasks, without delaying the host's messages. */
  public void runInBackground(Runnable task) {
    run.background().execute(() -> runUnlessStopped(task));
  }

  /** Like {@link #runInBackground}, but later tasks of that kind overtake {@code task}. */
  public void runWhenIdle(Runnable task) {
    run.background().executeWhenIdle(() -> runUnlessStopped(task));
  }

  private void runUnlessStopped(Runnable task) {
    if (!isStopped) {
      task.run();
    }
  }
}
