package org.treeplan.protocol.root;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Request;

/**
 * One root's term of office: its iteration ids, its deadlines and its fenced access to the ledger.
 */
final class Epoch {
  private static final Logger LOG = LoggerFactory.getLogger(Epoch.class);
  private static final long MIN_SLOW_MEMBER_LIMIT_NANOS = 1_250_000_000;

  private final AgentContext context;
  private final int number;
  private final long startDeadlineNanos;
  private final long finalDeadlineNanos;
  private long lastId;
  private boolean ended;

  Epoch(AgentContext context, int number, Reply.Progress progress) {
    this.context = context;
    this.number = number;
    lastId = (long) number << Integer.SIZE;
    startDeadlineNanos =
        context.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(progress.millisUntilStart());
    finalDeadlineNanos =
        context.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(progress.millisUntilFinal());
  }

  AgentContext getContext() {
    return context;
  }

  int getNumber() {
    return number;
  }

  long getRun() {
    return context.getSpec().key();
  }

  /** Returns an id that is greater than all ids of this and earlier epochs. */
  long allocateId() {
    return ++lastId;
  }

  long getNanosUntilStart() {
    return Math.max(0, startDeadlineNanos - context.getNanoTime());
  }

  long getNanosUntilFinal() {
    return Math.max(0, finalDeadlineNanos - context.getNanoTime());
  }

  /**
   * Returns the longest member timeout that the time until the final entry allows. It has a floor,
   * because a timeout that shrinks with the remaining time would never catch a slow home.
   */
  long getSlowMemberLimitNanos() {
    return Math.max(MIN_SLOW_MEMBER_LIMIT_NANOS, getNanosUntilFinal() / 12);
  }

  boolean isEnded() {
    return ended;
  }

  /** Stops all activity. The root's lease then expires, and the ledger invites another root. */
  void end() {
    ended = true;
  }

  void schedule(long delayNanos, Runnable task) {
    context.schedule(
        delayNanos,
        () -> {
          if (!ended) {
            task.run();
          }
        });
  }

  /** Repeats {@code request} until it has an outcome. A refusal ends the epoch. */
  void callLedger(Request request, Consumer<Reply> onSuccess) {
    context.callLedger(
        request,
        reply -> {
          if (reply instanceof Reply.Refused refused) {
            LOG.debug("The root of epoch {} resigns: {}", number, refused.message());
            end();
          }
          if (!ended) {
            onSuccess.accept(reply);
          }
        });
  }
}
