package org.treeplan.node.plans;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.Submission.Annotation;
import org.treeplan.node.plans.VersionTerms.Continuation;
import org.treeplan.protocol.schema.Codec;

/**
 * A {@link PlanVersion} that is reduced to the candidate that its home follows. It has the
 * instruction, its setpoints, the carry-over, the opt-out and the number of the latest request.
 *
 * @param numberMillis rises with each backup of the date
 * @param devices the JSON of the home's device descriptions; empty without any
 */
public record HomeBackup(
    long numberMillis,
    int[] watts,
    long localCost,
    Annotation annotation,
    VersionTerms terms,
    byte[] devices) {
  private static final Codec<HomeBackup> CODEC = Codec.of(HomeBackup.class);

  /** {@code instruction} is the candidate {@code planIndex} from {@code nowSecond} on. */
  public static HomeBackup create(
      long numberMillis, PlanVersion version, int planIndex, PlanCurve instruction, int nowSecond) {
    PlanSet plans = version.getSubmitted().plans();
    Annotation own = version.getSubmitted().getAnnotation(planIndex);
    VersionTerms terms = version.getTerms();
    int fixedSecond = Math.max(nowSecond, terms.continuation().fixedSecond());
    PlanCurve served = instruction.crop(0, Math.max(fixedSecond, own.startSecond()));
    return new HomeBackup(
        numberMillis,
        plans.getWatts(planIndex),
        plans.getLocalCost(planIndex),
        new Annotation(
            Optional.empty(),
            own.payload(),
            own.setpoints(),
            own.power(),
            own.startSecond(),
            own.stepSeconds(),
            Optional.empty()),
        terms.withSource(
            terms.source().withRestoredIndex(Optional.of(version.toSubmittedIndex(planIndex))),
            new Continuation(
                0,
                fixedSecond,
                Optional.of(served),
                List.of(),
                terms.carryOver().filter(unused -> served.getEndSecond() > 0))),
        new byte[0]);
  }

  public HomeBackup withDevices(byte[] json) {
    return new HomeBackup(numberMillis, watts, localCost, annotation, terms, json);
  }

  public PlanVersion toVersion() {
    var plans = new PlanSet(new int[][] {watts}, new long[] {localCost}, 0);
    return new PlanVersion(new Submission(plans, List.of(annotation)), terms);
  }

  public byte[] encode() {
    return readBytes(new DeflaterInputStream(new ByteArrayInputStream(CODEC.encode(this))));
  }

  public static HomeBackup decode(byte[] bytes) {
    return CODEC.decode(readBytes(new InflaterInputStream(new ByteArrayInputStream(bytes))));
  }

  private static byte[] readBytes(InputStream input) {
    try (input) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
