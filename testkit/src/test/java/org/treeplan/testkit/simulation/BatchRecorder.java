package org.treeplan.testkit.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;

/** Collects the sorted agents of each batch of offsets that is released after round 0. */
final class BatchRecorder implements Observer {
  private final List<int[]> batches = new ArrayList<>();
  private boolean hasRounds;

  static List<int[]> attachTo(Simulation simulation) {
    BatchRecorder recorder = new BatchRecorder();
    simulation.addObserver(recorder);
    return recorder.batches;
  }

  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    hasRounds |= command instanceof Command.CommitJoins || command instanceof Command.CommitRound;
    if (hasRounds && command instanceof Command.ReleaseBatches release) {
      release
          .batches()
          .forEach(batch -> batches.add(Arrays.stream(batch.agents()).sorted().toArray()));
    }
  }
}
