package org.treeplan.testkit.simulation.device;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.treeplan.protocol.message.Message;

/** A lasting {@code defect} of one device, which begins when it first produces {@code output}. */
public record DeviceFault(Defect defect, Output output) {
  /** Every combination that can occur. */
  public static final List<DeviceFault> ALL =
      Arrays.stream(Defect.values())
          .flatMap(
              defect ->
                  Arrays.stream(Output.values()).map(output -> new DeviceFault(defect, output)))
          .filter(DeviceFault::isPossible)
          .toList();

  /** What is wrong with the device. */
  public enum Defect {
    WRONG_SECRET,
    /** Its private key of the run no longer matches the public key that it has announced. */
    WRONG_RUN_KEY,
    FLIPPED_BIT,
    WRONG_LENGTH,
    /** Its deltas are 1,000 times too large. */
    SCALED_DELTA
  }

  /** A kind of message, and the fields that are damaged in it. */
  public enum Output {
    JOIN(".*\\.reply\\.words"),
    JOIN_TOKEN(".*\\.token\\..*"),
    MOVE(".*\\.reply\\.words"),
    MOVE_TOKEN(".*\\.token\\..*"),
    HOLDER_CHECK(".*\\.result\\..*"),
    /** One residual, before the holder computes the checksum of its result. */
    HOLDER_RESIDUAL("\\.residuals"),
    HOLDER_MASKS("\\.masks\\..*|\\.seed|\\.residual|.*\\.remainder\\..*"),
    HOLDER_CIPHERTEXT(".*\\.ciphertext"),
    COLLECTOR_REPORT("\\.proposals\\..*|\\.statistics"),
    COLLECTOR_CIPHERTEXT(".*\\.ciphertext"),
    ROOT_JOINS(".*\\.round\\.(total|blinding)"),
    ROOT_ROUND(".*\\.round\\.(total|blinding)"),
    MEMBER_ANY_FIELD(".*"),
    HOLDER_ANY_FIELD(".*"),
    COLLECTOR_ANY_FIELD(".*"),
    ROOT_ANY_FIELD(".*");

    /** A regular expression for {@link RecordField#path}. */
    final String paths;

    Output(String paths) {
      this.paths = paths;
    }

    /** Returns whether it includes fields whose damage is harmless, or equals a lost message. */
    public boolean isAnyField() {
      return paths.equals(".*");
    }
  }

  /**
   * Returns a function that damages every message of a device with flipped bits or wrong lengths.
   */
  public UnaryOperator<Message> createDamage() {
    Corruptor corruptor = new Corruptor(new SplittableRandom(0));
    return message ->
        (Message)
            (defect == Defect.FLIPPED_BIT
                ? corruptor.flipBit(message, output.paths)
                : corruptor.changeLength(message, output.paths));
  }

  @Override
  public String toString() {
    return defect + " in " + output;
  }

  private boolean isPossible() {
    return switch (defect) {
      case WRONG_SECRET -> output == Output.MEMBER_ANY_FIELD;
      case WRONG_RUN_KEY -> output.isAnyField();
      case FLIPPED_BIT -> true;
      case WRONG_LENGTH ->
          !EnumSet.of(Output.JOIN_TOKEN, Output.MOVE_TOKEN, Output.HOLDER_RESIDUAL)
              .contains(output);
      case SCALED_DELTA ->
          EnumSet.of(
                  Output.JOIN,
                  Output.MOVE,
                  Output.COLLECTOR_REPORT,
                  Output.ROOT_JOINS,
                  Output.ROOT_ROUND)
              .contains(output);
    };
  }
}
