package org.treeplan.protocol.privacy;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * One zone's update: an exact repetition of a withheld update, or none, and an {@link
 * UpdateSelection} among the other members. The withheld total is seen, so the new total is that
 * one plus an update which obeys the disclosure rule by itself (journal/2040).
 */
public final class ZoneUpdate {
  private final int[] repeatedAgents;
  private final IntFunction<Change> changes;
  private final UpdateSelection others;
  private boolean awaitsRepetition;

  private ZoneUpdate(
      int[] repeatedAgents,
      int[] candidates,
      IntFunction<Change> changes,
      Function<int[], UpdateSelection> select) {
    this.repeatedAgents = repeatedAgents;
    this.changes = changes;
    others = select.apply(removeRepeatedAgents(candidates));
  }

  /**
   * Repeats the withheld update if that is possible, and counts more of the {@code candidates}.
   *
   * @param withheldAgents ascending; the zone's members of the withheld update, if the date's
   *     newest seen total differs from this run's base by nothing else
   * @param select applies the disclosure rule to some of the {@code candidates}
   */
  public static ZoneUpdate selectMembers(
      int minMovers,
      int[] candidates,
      int[] withheldAgents,
      IntFunction<Change> changes,
      Function<int[], UpdateSelection> select) {
    var update = new ZoneUpdate(new int[0], candidates, changes, select);
    int[] repeated =
        Arrays.stream(withheldAgents).filter(agent -> !changes.apply(agent).isExposed()).toArray();
    if (repeated.length == 0 || update.getMembers().length == candidates.length) {
      return update;
    }
    var repetition = new ZoneUpdate(repeated, candidates, changes, select);
    if (repetition.getMembers().length <= update.getMembers().length
        || !repetition.hasEnoughMovers(minMovers)) {
      return update;
    }
    update.awaitsRepetition =
        Arrays.stream(candidates)
            .filter(repetition::isRepeatedAgent)
            .allMatch(agent -> changes.apply(agent).isRepeated());
    return repetition.isRepeatedBy(candidates) ? repetition : update;
  }

  /** Returns whether the return of absent members would permit a repetition that counts more. */
  public boolean awaitsRepetition() {
    return awaitsRepetition;
  }

  public int[] getMembers() {
    return IntStream.concat(Arrays.stream(repeatedAgents), Arrays.stream(others.getMembers()))
        .toArray();
  }

  /** Returns whether the sum of {@code repliedAgents} may be opened. */
  public boolean permitsOpening(int[] repliedAgents) {
    return isRepeatedBy(repliedAgents)
        && others.permitsOpening(removeRepeatedAgents(repliedAgents));
  }

  /** Holders release no sum with fewer, as after a later freeze or under a higher floor. */
  private boolean hasEnoughMovers(int minMovers) {
    List<Change> hiding =
        Arrays.stream(getMembers())
            .mapToObj(changes)
            .filter(change -> !change.isExposed())
            .toList();
    return hiding.size() >= minMovers
        && Arrays.stream(Part.values())
            .mapToLong(part -> hiding.stream().filter(change -> change.changes(part)).count())
            .allMatch(count -> count == 0 || count >= minMovers);
  }

  private boolean isRepeatedBy(int[] agents) {
    return agents.length - removeRepeatedAgents(agents).length == repeatedAgents.length
        && Arrays.stream(repeatedAgents).allMatch(agent -> changes.apply(agent).isRepeated());
  }

  private int[] removeRepeatedAgents(int[] agents) {
    return Arrays.stream(agents).filter(agent -> !isRepeatedAgent(agent)).toArray();
  }

  private boolean isRepeatedAgent(int agent) {
    return Arrays.binarySearch(repeatedAgents, agent) >= 0;
  }
}
