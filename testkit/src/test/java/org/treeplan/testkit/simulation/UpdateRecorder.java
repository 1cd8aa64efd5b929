package org.treeplan.testkit.simulation;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleTask;

/** Records the members of each update after round 0 that a root has opened. */
final class UpdateRecorder implements Observer {
  private final Map<Long, BitSet> repliedByIteration = new HashMap<>();
  private final Map<Long, int[]> openedByIteration = new TreeMap<>();

  static UpdateRecorder attachTo(Simulation simulation) {
    UpdateRecorder recorder = new UpdateRecorder();
    simulation.addObserver(recorder);
    return recorder;
  }

  List<int[]> listUpdates() {
    return List.copyOf(openedByIteration.values());
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.RelayPoll relay
        && relay.poll().kind() == IterationKind.UPDATE
        && relay.poll().hasRounds()) {
      repliedByIteration.putIfAbsent(relay.poll().iteration(), new BitSet());
    } else if (message instanceof Message.RelayReply reply
        && repliedByIteration.containsKey(reply.iteration())) {
      reply.sums().stream()
          .flatMapToInt(sum -> Arrays.stream(sum.agents()))
          .forEach(repliedByIteration.get(reply.iteration())::set);
    } else if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.RoleRequest request
        && request.task() instanceof RoleTask.Decide task) {
      task.sums()
          .map(sums -> sums.scope().iteration())
          .filter(repliedByIteration::containsKey)
          .ifPresent(
              iteration ->
                  openedByIteration.put(
                      iteration, repliedByIteration.get(iteration).stream().toArray()));
    }
  }
}
