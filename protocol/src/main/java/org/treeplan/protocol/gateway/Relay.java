package org.treeplan.protocol.gateway;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.AdaptiveTimeout;
import org.treeplan.protocol.timing.LatencyHistogram;

/**
 * A gateway's part in one run. It polls its members and keeps their late answers for the next
 * iteration. It can open nothing.
 */
final class Relay {
  final Scheduler scheduler;
  final Network<Message> network;
  final IntPredicate isConnected;
  final DropCounter drops;
  final AdaptiveTimeout timeout = new AdaptiveTimeout();
  final LatencyHistogram latencies = new LatencyHistogram();

  private final BitSet requestingAgents = new BitSet();
  private final BitSet lateAgents = new BitSet();
  private @Nullable MemberState[] members = {};
  private @Nullable RelayIteration current;

  Relay(
      Scheduler scheduler, Network<Message> network, IntPredicate isConnected, DropCounter drops) {
    this.scheduler = scheduler;
    this.network = network;
    this.isConnected = isConnected;
    this.drops = drops;
  }

  void startPoll(int coordinator, Message.RelayPoll poll) {
    int order = current == null ? 1 : current.compareWith(poll);
    if (order > 0) {
      Optional.ofNullable(current).ifPresent(RelayIteration::close);
      current = new RelayIteration(this, coordinator, poll, current == null);
    } else if (order == 0) {
      Objects.requireNonNull(current).sendReplyIfClosed();
    } else {
      drops.recordDrop(DropReason.OUT_OF_TURN);
    }
  }

  void receiveAnswer(int host, Message.MemberAnswer answer) {
    MemberState member = findMember(host, answer.member().agent());
    if (member == null) {
      drops.recordDrop(DropReason.WRONG_SENDER);
    } else if (drops.check(
        answer.iteration() > member.answeredIteration
            && answer.iteration() <= member.polledIteration,
        DropReason.OUT_OF_TURN)) {
      long previousNanos = member.latencyNanos;
      member.holdAnswer(answer, scheduler.getNanoTime());
      latencies.replaceLatency(previousNanos, member.latencyNanos);
      if (member.row != null) {
        Objects.requireNonNull(current).receiveAnswer(member.row);
      } else {
        lateAgents.set(answer.member().agent());
      }
    } else if (answer.iteration() == member.answeredIteration && answer.status() != member.status) {
      lateAgents.set(answer.member().agent());
    }
  }

  void receivePollRequest(int host, int[] agents) {
    for (int agent : agents) {
      MemberState member = findMember(host, agent);
      if (member != null) {
        // A held reply may come from plans or from a key that has been replaced.
        member.heldAnswer = null;
        requestingAgents.set(agent);
        if (member.row != null) {
          Objects.requireNonNull(current).repeatPoll(member.row);
        }
      }
    }
  }

  int[] takeRequestingAgents() {
    return takeAgents(requestingAgents);
  }

  /** An answer that a poll reports needs no further one. */
  void clearLateAgent(int agent) {
    lateAgents.clear(agent);
  }

  int[] takeLateAgents() {
    return takeAgents(lateAgents);
  }

  private static int[] takeAgents(BitSet pending) {
    int[] agents = pending.stream().toArray();
    pending.clear();
    return agents;
  }

  /** Returns the state of {@code agent}, whose host the coordinator has named. */
  MemberState getMember(int host, int agent) {
    if (agent >= members.length) {
      members = Arrays.copyOf(members, agent + agent / 4 + 1);
    }
    MemberState member = members[agent];
    if (member == null) {
      member = new MemberState(host);
      members[agent] = member;
    }
    return member;
  }

  private @Nullable MemberState findMember(int host, int agent) {
    MemberState member = agent >= 0 && agent < members.length ? members[agent] : null;
    return member != null && member.host == host ? member : null;
  }
}
