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
 * @param watts empty if the backup has only the opt-out
 * @param devices the JSON of the home's devices in a backup of an earlier release; otherwise empty
 * @param optOutMillis see {@link PlanStore#getOptOutMillis}
 */
public record HomeBackup(
    long numberMillis,
    int[] watts,
    long localCost,
    Annotation annotation,
    VersionTerms terms,
    byte[] devices,
    long optOutMillis) {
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
        new byte[0],
        0);
  }

  /** Returns a backup without an instruction or an opt-out. */
  public static HomeBackup createEmpty(long numberMillis) {
    return new HomeBackup(
        numberMillis, new int[0], 0, Annotation.NONE, VersionTerms.NONE, new byte[0], 0);
  }

  public boolean hasInstruction() {
    return watts.length > 0;
  }

  public boolean hasPersistentOptOut() {
    return terms.optOut() == VersionTerms.OptOut.PERSISTENT;
  }

  public HomeBackup withOptOut(boolean isPersistent, long millis) {
    VersionTerms changed =
        isPersistent
            ? terms.withRequest(terms.requestMillis(), VersionTerms.OptOut.PERSISTENT)
            : terms;
    return new HomeBackup(numberMillis, watts, localCost, annotation, changed, devices, millis);
  }

  /** Returns this backup with one value of power per slot. It keeps the instruction's means. */
  public HomeBackup withSlotPower(int slotSeconds) {
    var averager = new SlotAverager(slotSeconds);
    Continuation exact = terms.continuation();
    // The candidate's mean in a slot differs from that of the part which it has taken over.
    int fixedSecond =
        -Math.floorDiv(-Math.max(exact.fixedSecond(), annotation.startSecond()), slotSeconds)
            * slotSeconds;
    Optional<CarryOver> carryOver = averager.averageCarryOver(terms.carryOver());
    VersionTerms averaged =
        carryOver
            .map(terms::withCarryOver)
            .orElse(terms)
            .withSource(
                terms.source(),
                new Continuation(
                    0,
                    fixedSecond,
                    Optional.of(
                        averager.averageCurve(
                            toVersion().getCurve(0, slotSeconds).crop(0, fixedSecond))),
                    List.of(),
                    carryOver.filter(unused -> fixedSecond > 0)));
    return new HomeBackup(
        numberMillis,
        watts,
        localCost,
        annotation.withCurve(new PlanCurve(StepSeries.EMPTY, annotation.setpoints()), slotSeconds),
        averaged,
        devices,
        optOutMillis);
  }

  public PlanVersion toVersion() {
    var plans = new PlanSet(new int[][] {watts}, new long[] {localCost}, 0);
    return new PlanVersion(new Submission(plans, List.of(annotation)), terms);
  }

  public byte[] encode() {
    return compressBytes(CODEC.encode(this));
  }

  public static HomeBackup decode(byte[] bytes) {
    return CODEC.decode(decompressBytes(bytes));
  }

  public static byte[] compressBytes(byte[] bytes) {
    return readBytes(new DeflaterInputStream(new ByteArrayInputStream(bytes)));
  }

  public static byte[] decompressBytes(byte[] bytes) {
    return readBytes(new InflaterInputStream(new ByteArrayInputStream(bytes)));
  }

  private static byte[] readBytes(InputStream input) {
    try (input) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
