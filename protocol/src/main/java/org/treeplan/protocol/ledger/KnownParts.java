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
    List<Part> parts = run.getSpec().createDifferenceLayout().parts();
    List<long[]> current = run.sumLatestShifts();
    PartHasher hasher = PartHasher.create(run.getRequest());
    LongStream.Builder hashes = LongStream.builder();
    Stream.concat(
            Stream.of(current.stream().map(shifts -> new long[shifts.length]).toList()),
            run.getRequest().getAncestors().stream()
                .map(ancestor -> runs.getByKey(ancestor.run()).sumLatestShifts()))
        .filter(earlier -> earlier.size() == current.size())
        .forEach(
            earlier -> {
              for (int zone = 0; zone < current.size(); zone++) {
                long[] from = current.get(zone);
                long[] to = Arrays.copyOf(earlier.get(zone), from.length);
                for (Part part : parts) {
                  hashes.add(hasher.hashZonePart(zone, part, slot -> to[slot] - from[slot]));
                }
              }
            });
    return hashes.build().toArray();
  }
}
