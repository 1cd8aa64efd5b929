package org.treeplan.testkit.simulation.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.CohortSum;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;

/**
 * Finds the agents whose late join a root has added to its total, whether it was admitted or not.
 */
final class OpenedJoins {
  private static final class RunJoins {
    final BitSet joiners = new BitSet();
    final List<CohortSum> sums = new ArrayList<>();
    final BitSet releasedCohorts = new BitSet();
    long lateJoinIteration;
  }

  private final Map<Long, RunJoins> joinsByRun = new HashMap<>();

  BitSet getJoiners(long run) {
    return getJoins(run).joiners;
  }

  void observeMessage(Message message) {
    if (message instanceof Message.RelayPoll relay) {
      Poll poll = relay.poll();
      RunJoins joins = getJoins(poll.getRun());
      if (poll.iteration() != joins.lateJoinIteration) {
        joins.lateJoinIteration =
            poll.kind() == IterationKind.JOIN && poll.hasRounds() ? poll.iteration() : 0;
        joins.sums.clear();
        joins.releasedCohorts.clear();
      }
    } else if (message instanceof Message.RelayReply reply
        && reply.iteration() == getJoins(reply.run()).lateJoinIteration) {
      getJoins(reply.run()).sums.addAll(reply.sums());
    } else if (message instanceof Message.Forwarded forwarded) {
      observeCall(forwarded.call());
    }
  }

  private void observeCall(Call call) {
    if (call instanceof Call.RoleRequest request
        && request.task() instanceof RoleTask.ReleaseMasks release
        && release.release() == RoleTask.Release.DELTA) {
      BitSet cohorts = getJoins(request.run()).releasedCohorts;
      cohorts.set(release.scope().cohort());
      release.parts().forEach(part -> cohorts.set(part.cohort()));
    } else if (call instanceof Call.RoleResponse response
        && response.result() instanceof RoleResult.Decision decision
        && decision.approvedPools().length > 0) {
      RunJoins joins = getJoins(response.run());
      joins.sums.stream()
          .filter(sum -> joins.releasedCohorts.get(sum.cohort()))
          .flatMapToInt(sum -> Arrays.stream(sum.agents()))
          .forEach(joins.joiners::set);
    }
  }

  private RunJoins getJoins(long run) {
    return joinsByRun.computeIfAbsent(run, unused -> new RunJoins());
  }
}
