package org.treeplan.testkit.privacy;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;

/** Counts the sets of holders under whose masks each home of one run has sent plan data. */
final class HolderSets implements Observer {
  private record PollId(long iteration, int agent) {}

  private final Parties parties;
  private final Map<PollId, Set<Integer>> unansweredPolls = new HashMap<>();
  private final List<Set<Set<Integer>>> setsByAgent;

  HolderSets(Simulation simulation) {
    parties = new Parties(simulation);
    setsByAgent =
        Stream.<Set<Set<Integer>>>generate(HashSet::new)
            .limit(simulation.getShape().agentCount())
            .toList();
  }

  @Override
  public void onDeliver(int from, int to, Message message) {
    if (message instanceof Message.HostPoll poll && poll.poll().kind() != IterationKind.DRY_RUN) {
      for (CohortPoll cohort : poll.cohorts()) {
        Set<Integer> homes =
            cohort.holders().stream()
                .map(holder -> parties.getKeyOwner(holder.publicKey()))
                .filter(party -> party != Parties.OPERATOR)
                .collect(Collectors.toUnmodifiableSet());
        Arrays.stream(cohort.agents())
            .forEach(
                agent -> unansweredPolls.put(new PollId(poll.poll().iteration(), agent), homes));
      }
    }
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.MemberAnswer answer) {
      int agent = answer.member().agent();
      parties.recordKey(from, answer.member().publicKey());
      Set<Integer> homes = unansweredPolls.remove(new PollId(answer.iteration(), agent));
      if (homes != null && answer.reply().isPresent()) {
        setsByAgent.get(agent).add(homes);
      }
    }
  }

  IntSummaryStatistics summarizeSetCounts() {
    return setsByAgent.stream().mapToInt(Set::size).summaryStatistics();
  }

  /**
   * Returns the expected share of the homes with a reply that the operator can unmask, together
   * with a random {@code coalitionShare} of the homes, in {@code runCount} such runs. Sets that
   * share holders are counted as if they did not, which can only overstate it.
   */
  double computeExposedShare(double coalitionShare, int runCount) {
    double perRun =
        setsByAgent.stream()
            .mapToDouble(
                sets ->
                    Math.min(
                        1,
                        sets.stream()
                            .mapToDouble(homes -> Math.pow(coalitionShare, homes.size()))
                            .sum()))
            .average()
            .orElse(0);
    return 1 - Math.pow(1 - perRun, runCount);
  }
}
