package org.treeplan.protocol.tree;

import java.util.BitSet;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.message.Timing;
import org.treeplan.protocol.topology.Topology;

/**
 * Polls one group of a cohort in one iteration and adds up its masked replies, so that no role
 * exchanges messages with the whole cohort. It can open nothing.
 */
final class Relay {
  /** The share of replies whose arrival defines the group's latency. */
  private static final double LATENCY_QUANTILE = 0.85;

  private final AgentContext context;
  private final Scope scope;
  private final AgentMessage.RelayPoll poll;
  private final Topology topology;
  private final BitSet missing;
  private final ReplySum sum;
  private final long[] arrivalNanos;
  private int arrivalCount;
  private boolean closing;
  private boolean closed;

  Relay(AgentContext context, Scope scope, AgentMessage.RelayPoll poll) {
    this.context = context;
    this.scope = scope;
    this.poll = poll;
    topology = context.getTopology(scope.layout());
    missing = (BitSet) poll.polled().clone();
    sum =
        new ReplySum(
            context.getRequest().getSlotCount(),
            topology.getGroupStart(scope.cohort(), poll.group()),
            topology.getGroupStart(scope.cohort(), poll.group() + 1),
            scope.kind());
    arrivalNanos = new long[poll.tokens().getSize()];
  }

  long getIteration() {
    return scope.iteration();
  }

  void start() {
    for (int rank = 0, offset = -1; rank < arrivalNanos.length; rank++) {
      offset = missing.nextSetBit(offset + 1);
      context.send(
          scope,
          topology.getMember(scope.cohort(), offset),
          new AgentMessage.MemberPoll(poll.signal(), poll.tokens().get(rank)));
    }
    context.schedule(poll.timing().memberTimeoutNanos(), this::close);
  }

  void receive(int member, AgentMessage message) {
    int offset = topology.getOffset(member);
    if (closed || topology.getCohort(member) != scope.cohort() || !missing.get(offset)) {
      return;
    }
    missing.clear(offset);
    arrivalNanos[arrivalCount++] = context.getNanoTime();
    if (message instanceof AgentMessage.MemberReply reply) {
      sum.add(offset, reply);
    } else if (message instanceof AgentMessage.Abstention abstention && abstention.cold()) {
      sum.markCold();
    }
    if (arrivalCount == arrivalNanos.length) {
      close();
    } else if (!closing && poll.timing().reachesFraction(arrivalCount, arrivalNanos.length)) {
      closing = true;
      context.schedule(poll.timing().getGraceNanos(Timing.Step.MEMBERS), this::close);
    }
  }

  private void close() {
    if (closed) {
      return;
    }
    closed = true;
    long idleNanos =
        arrivalCount == 0
            ? 0
            : context.getNanoTime() - arrivalNanos[(int) (LATENCY_QUANTILE * (arrivalCount - 1))];
    context.send(
        scope,
        context.getTeam(scope).collector(),
        new AgentMessage.RelayReply(
            poll.group(),
            sum.toBatch(scope.cohort(), 0),
            sum.getWords(),
            sum.collectNonces(),
            idleNanos));
  }
}
