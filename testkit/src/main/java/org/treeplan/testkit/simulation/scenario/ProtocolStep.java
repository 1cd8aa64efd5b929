package org.treeplan.testkit.simulation.scenario;

import java.util.List;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;

/**
 * A message of an iteration, as a point at which a scenario can inject a fault.
 *
 * @param type one of {@link #TYPES}
 * @param agent the agent that sends or receives the message, or the first that it concerns
 * @param isRootChild whether the message asks {@code agent} for an output that is sealed to the
 *     root
 */
public record ProtocolStep(Class<?> type, Poll poll, int cohort, int agent, boolean isRootChild) {
  static final List<Class<?>> TYPES =
      List.of(
          Message.RelayPoll.class,
          Message.HostPoll.class,
          Message.MemberAnswer.class,
          Message.RelayReply.class,
          RoleTask.CheckList.class,
          RoleResult.ListChecked.class,
          RoleTask.ReleaseMasks.class,
          RoleTask.Collect.class,
          RoleResult.SealedOutput.class,
          RoleTask.Decide.class,
          RoleResult.Decision.class,
          RoleTask.Reveal.class,
          RoleResult.RevealedRound.class);

  public int getRoot() {
    return poll.grant().grant().root();
  }
}
