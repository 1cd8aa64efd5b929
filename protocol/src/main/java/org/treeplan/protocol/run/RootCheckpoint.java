package org.treeplan.protocol.run;

import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.optimize.Controller;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.schema.MalformedDataException;

/**
 * What a new root needs to continue from a committed round.
 *
 * @param layout the number of the current cohort draw
 * @param layoutIterationCount iterations since that draw
 * @param teams per cohort, the index of its active team
 * @param standbyTeams per cohort, the index of its standby team
 */
public record RootCheckpoint(
    Controller.Checkpoint search,
    int layout,
    int layoutIterationCount,
    byte[] teams,
    byte[] standbyTeams,
    long latencyNanos) {
  private static final Logger LOG = LoggerFactory.getLogger(RootCheckpoint.class);
  private static final Codec<RootCheckpoint> CODEC = Codec.of(RootCheckpoint.class);

  /**
   * Returns empty if {@code bytes} are not a checkpoint for {@code slotCount} slots; the search
   * then restarts from the committed total.
   */
  public static Optional<RootCheckpoint> tryDecode(byte[] bytes, int slotCount) {
    try {
      RootCheckpoint checkpoint = CODEC.decode(bytes);
      int priceCount = checkpoint.search().averagePrices().length;
      if (priceCount != slotCount) {
        throw new MalformedDataException("it has " + priceCount + " prices, expected " + slotCount);
      }
      return Optional.of(checkpoint);
    } catch (MalformedDataException e) {
      LOG.warn("Continuing without the checkpoint of the previous root: {}", e.getMessage());
      return Optional.empty();
    }
  }

  public byte[] encode() {
    return CODEC.encode(this);
  }
}
