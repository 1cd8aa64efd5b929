package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.optimize.PersistentCover;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.CohortSum;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.token.Token;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;

/** Records the opened sums of one run that contain joins. The operator knows who joins in each. */
final class JoinSums implements Observer {
  /**
   * The homes that join in a sum.
   *
   * @param cover its other nonzero changes, without the persistent cover
   * @param persistentShare 0 unless the poll has named every joiner
   * @param punctualAgents the joined homes that have answered the poll in time
   */
  record JoinSum(
      boolean isLate,
      int[] joiners,
      List<long[]> cover,
      double persistentShare,
      BitSet punctualAgents) {}

  private final CheckedCluster cluster;
  private final List<JoinSum> sums = new ArrayList<>();
  private final Map<Integer, Token> polledTokens = new HashMap<>();
  private final Map<Integer, List<CohortSum>> relayedByGateway = new HashMap<>();
  private long iteration;
  private boolean isLate;
  private PersistentCover persistentCover = PersistentCover.NONE;

  JoinSums(CheckedCluster cluster) {
    this.cluster = cluster;
  }

  List<JoinSum> getSums() {
    return sums;
  }

  @Override
  public void onDeliver(int from, int to, Message message) {
    if (message instanceof Message.RelayPoll relay
        && relay.poll().kind() == IterationKind.JOIN
        && relay.poll().iteration() >= iteration) {
      if (relay.poll().iteration() > iteration) {
        relayedByGateway.clear();
      }
      iteration = relay.poll().iteration();
      isLate = relay.poll().hasRounds();
      persistentCover = relay.poll().getCover(0).persistent();
      for (CohortPoll cohort : relay.cohorts()) {
        IntStream.range(0, cohort.agents().length)
            .forEach(row -> polledTokens.put(cohort.agents()[row], cohort.tokens().get(row)));
      }
    } else if (message instanceof Message.RelayReply reply
        && reply.iteration() == iteration
        && !reply.sums().isEmpty()) {
      relayedByGateway.put(from, reply.sums());
    } else if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.RoleRequest request
        && request.task() instanceof RoleTask.ReleaseMasks release
        && release.release() == RoleTask.Release.DELTA
        && release.scope().iteration() == iteration
        && !relayedByGateway.isEmpty()) {
      addSum(release);
      relayedByGateway.clear();
    }
  }

  private void addSum(RoleTask.ReleaseMasks release) {
    Set<Integer> cohorts =
        Stream.concat(
                Stream.of(release.scope().cohort()), release.parts().stream().map(Sealed::cohort))
            .collect(Collectors.toSet());
    RunTruth run = cluster.getLatestRun();
    IntStream.Builder joiners = IntStream.builder();
    BitSet punctualAgents = new BitSet();
    List<long[]> cover = new ArrayList<>();
    for (CohortSum sum :
        relayedByGateway.values().stream()
            .flatMap(List::stream)
            .filter(part -> cohorts.contains(part.cohort()))
            .toList()) {
      for (int row = 0; row < sum.agents().length; row++) {
        int agent = sum.agents()[row];
        Token polled = Objects.requireNonNull(polledTokens.get(agent));
        if (!polled.isJoined()) {
          joiners.add(agent);
          continue;
        }
        int[] previous = run.resolveToken(agent, polled).countedWatts();
        int[] chosen = run.resolveToken(agent, sum.tokens().get(row)).countedWatts();
        punctualAgents.set(agent, sum.tokens().get(row).iteration() == iteration);
        long coverKey = cluster.getSimulation().getPopulation().getIdentity(agent).getCoverKey();
        if (!Arrays.equals(previous, chosen)
            && persistentCover.findDirectionSeed(coverKey).isEmpty()) {
          cover.add(ReplyTruth.subtractWatts(chosen, previous));
        }
      }
    }
    int[] members = joiners.build().toArray();
    boolean namesAll =
        Arrays.stream(members)
            .map(cluster.getSimulation().getCryptography()::derivePseudonym)
            .allMatch(
                pseudonym -> Arrays.binarySearch(persistentCover.pseudonyms(), pseudonym) >= 0);
    sums.add(
        new JoinSum(
            isLate, members, cover, namesAll ? persistentCover.share() : 0, punctualAgents));
  }
}
