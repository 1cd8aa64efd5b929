package org.treeplan.protocol.host;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.agent.RunContext;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.Member;
import org.treeplan.protocol.member.MemberPoll;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.member.RunHistory;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * One agent in one run. All its events pass through here, where injected faults delay or drop them.
 */
final class HostedAgent {
  private final RunContext run;
  private final int index;
  private final int number;
  private final AgentIdentity identity;
  private final boolean hasEnrolledSecret;
  private final PlanSource plans;
  private final RunHistory history;
  private AgentContext context;
  private @Nullable Member member;
  private @Nullable AgentRoles roles;

  /**
   * The newest poll that waits for the member's setup or for the disk. It replaces any earlier one.
   */
  private @Nullable Runnable pendingAnswer;

  private long pendingIteration;

  HostedAgent(
      RunContext run,
      int index,
      AgentIdentity identity,
      boolean hasEnrolledSecret,
      PlanSource plans,
      RunHistory history) {
    this.run = run;
    this.index = index;
    this.identity = identity;
    number = identity.getNumber();
    this.hasEnrolledSecret = hasEnrolledSecret;
    this.plans = plans;
    this.history = history;
    context = new AgentContext(run, index);
  }

  void stop() {
    context.stop();
  }

  void invalidatePlans() {
    Optional.ofNullable(member).ifPresent(Member::invalidatePlans);
  }

  void receivePoll(MemberPoll poll, int row, Consumer<Message.MemberAnswer> send) {
    dispatchEvent(
        () -> {
          if (!hasEnrolledSecret) {
            send.accept(getMember().reportWrongSecret(poll));
          } else if (pendingAnswer == null && member != null && member.isSetUp(poll, row)) {
            answerPoll(poll, row, send);
          } else if (poll.poll().iteration() >= pendingIteration) {
            if (pendingAnswer == null) {
              context.runInBackground(this::runPendingAnswer);
            }
            deferAnswer(poll, row, send);
          }
        });
  }

  void receiveRequest(Call.RoleRequest request, Consumer<Call.RoleResponse> respond) {
    dispatchEvent(
        () -> {
          if (roles == null) {
            roles = new AgentRoles(context);
          }
          AgentRoles recipient = roles;
          if (request.task() instanceof RoleTask.Decide) {
            // The answer to the preceding probe must leave before the computation begins.
            context.schedule(0, () -> recipient.receiveRequest(request, respond));
          } else {
            recipient.receiveRequest(request, respond);
          }
        });
  }

  /**
   * A member whose files cannot be read or written is silent, and tries again for the next poll.
   */
  private void answerPoll(MemberPoll poll, int row, Consumer<Message.MemberAnswer> send) {
    try {
      CompletableFuture<?> prepared = getMember().prepareAnswer(poll, row);
      if (!prepared.isDone()) {
        AgentContext current = context;
        deferAnswer(poll, row, send);
        var unused =
            prepared.whenComplete(
                (result, failure) -> current.runInBackground(this::runPendingAnswer));
      } else if (prepared.isCompletedExceptionally()) {
        invalidatePlans();
      } else {
        getMember().answerPoll(poll, row).ifPresent(send);
      }
    } catch (RefusedException unreadable) {
      invalidatePlans();
    }
  }

  private void deferAnswer(MemberPoll poll, int row, Consumer<Message.MemberAnswer> send) {
    pendingIteration = poll.poll().iteration();
    pendingAnswer = () -> answerPoll(poll, row, send);
  }

  private void runPendingAnswer() {
    Runnable answer = Objects.requireNonNull(pendingAnswer);
    pendingAnswer = null;
    answer.run();
  }

  private Member getMember() {
    if (member == null) {
      member = new Member(context, identity, plans, history);
    }
    return member;
  }

  private void dispatchEvent(Runnable event) {
    long delayNanos = run.faults().getDelayNanos(number);
    if (delayNanos == 0) {
      event.run();
    } else if (delayNanos == AgentFaults.OFFLINE) {
      context.stop();
      context = new AgentContext(run, index);
      member = null;
      roles = null;
      pendingAnswer = null;
      pendingIteration = 0;
    } else {
      context.schedule(delayNanos, event);
    }
  }
}
