package org.treeplan.protocol.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.treeplan.protocol.privacy.DifferenceLayout.Part;
import org.treeplan.protocol.run.PartHasher;

/**
 * The changes that would return a part of a zone's total to that of round 0 or an earlier result.
 * Such a part reveals nothing new, whichever homes are absent.
 */
final class KnownParts {
  private KnownParts() {}

  /** Returns the {@link PartHasher#hashZonePart} of each such change of the latest total. */
  static long[] computeHashes(RunCatalog runs, RunRecord run) {
    run.requireUnfinished();
    List<RunRecord> ancestors =
        run.getRequest().getAncestors().stream()
            .map(ancestor -> runs.getByKey(ancestor.run()))
            .toList();
    List<long[]> shifts = run.sumLatestShifts();
    Stream<List<long[]>> earlierShifts =
        Stream.concat(
            Stream.of(shifts.stream().map(sum -> new long[sum.length]).toList()),
            ancestors.stream().map(RunRecord::sumLatestShifts));
    Stream<List<long[]>> earlierTotals =
        Stream.concat(
            Stream.concat(ancestors.stream(), Stream.of(run))
                .flatMap(first -> first.getRoundLog().entries().stream())
                .limit(1)
                .map(entry -> entry.round().listZoneTotals()),
            ancestors.stream().map(RunRecord::getLatestTotals));
    return LongStream.concat(
            earlierShifts.flatMapToLong(earlier -> hashChanges(run, shifts, earlier)),
            earlierTotals
                .flatMapToLong(earlier -> hashChanges(run, run.getLatestTotals(), earlier))
                .map(PartHasher::toTotalHash))
        .toArray();
  }

  private static LongStream hashChanges(RunRecord run, List<long[]> current, List<long[]> earlier) {
    if (earlier.size() != current.size()) {
      return LongStream.empty();
    }
    PartHasher hasher = PartHasher.create(run.getRequest());
    LongStream.Builder hashes = LongStream.builder();
    for (int zone = 0; zone < current.size(); zone++) {
      long[] from = current.get(zone);
      long[] to = Arrays.copyOf(earlier.get(zone), from.length);
      for (Part part : run.getSpec().createDifferenceLayout().parts()) {
        hashes.add(hasher.hashZonePart(zone, part, slot -> to[slot] - from[slot]));
      }
    }
    return hashes.build();
  }
}
