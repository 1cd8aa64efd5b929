package org.treeplan.protocol.privacy;

import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The members of one zone's update. In each {@link Part} it has no change, {@code minMovers} novel
 * plans that no earlier total can cancel, or a fresh random split of the homes that change the
 * part.
 */
public final class UpdateSelection {
  /** Two smaller splits would too often differ in only a few homes (journal/1400-updates.md). */
  public static final int MIN_SPLIT_SIZE = 8;

  private final int minMovers;
  private final IntFunction<Change> changes;

  /** Per part, the homes that its random split has left out. */
  private final Map<Part, int[]> leftOutByPart = new EnumMap<>(Part.class);

  /** The homes that a split has kept because of their novelty. */
  private final Set<Integer> keptAsNovel = new HashSet<>();

  private int[] members;

  /**
   * Selects among the waiting {@code candidates}.
   *
   * @param changes each agent's latest statement, which {@link #permitsOpening} reads again
   */
  public UpdateSelection(
      int minMovers, int[] candidates, IntFunction<Change> changes, RandomGenerator random) {
    this.minMovers = minMovers;
    this.changes = changes;
    int[] eligible =
        Arrays.stream(candidates).filter(agent -> !changes.apply(agent).exceedsBudget()).toArray();
    members = eligible;
    while (true) {
      int[] excluded = filterUnhiddenRepeaters(members);
      if (excluded.length == 0) {
        Optional<Part> part =
            listUnhiddenParts(members).stream()
                .min(Comparator.comparingInt(each -> filterMovers(each, members).length));
        if (part.isEmpty()) {
          break;
        }
        Optional<int[]> leftOut = drawSplit(part.get(), random);
        if (leftOut.isPresent()) {
          members = subtract(members, leftOut.get());
          continue;
        }
        excluded = filterMovers(part.get(), eligible);
      }
      // A split hides nothing among homes that all wait, so the others are drawn again.
      eligible = subtract(eligible, excluded);
      members = eligible;
      leftOutByPart.clear();
      keptAsNovel.clear();
    }
    if (!hidesLocalCosts(members)) {
      members = Arrays.stream(members).filter(agent -> changes.apply(agent).isExposed()).toArray();
    }
  }

  /**
   * Like the constructor, but a split is drawn within the largest of three groups, beside the novel
   * homes: those that repeat no slots, those that do, and those that do from their profiles. One
   * group need not change the slots of another, so mixed splits would leave ever fewer homes in
   * those slots.
   */
  public static UpdateSelection create(
      int minMovers,
      int[] candidates,
      IntFunction<Change> changes,
      IntPredicate isJoined,
      RandomGenerator random) {
    UpdateSelection all = new UpdateSelection(minMovers, candidates, changes, random);
    IntPredicate repeats = agent -> changes.apply(agent).repeatsSlots();
    if (all.leftOutByPart.isEmpty() || Arrays.stream(candidates).noneMatch(repeats)) {
      return all;
    }
    return Stream.of(repeats.negate(), repeats.and(isJoined), repeats.and(isJoined.negate()))
        .map(
            group ->
                Arrays.stream(candidates)
                    .filter(
                        group.or(
                            agent ->
                                changes.apply(agent).isNovel() || changes.apply(agent).isExposed()))
                    .toArray())
        .map(agents -> new UpdateSelection(minMovers, agents, changes, random))
        .max(Comparator.comparingInt(selection -> selection.members.length))
        .orElseThrow();
  }

  /** Returns the selected agents, in the order of the candidates. */
  public int[] getMembers() {
    return members;
  }

  /** Returns whether the sum of {@code repliedAgents} may be opened. */
  public boolean permitsOpening(int[] repliedAgents) {
    return filterUnhiddenRepeaters(repliedAgents).length == 0
        && listUnhiddenParts(repliedAgents).isEmpty()
        && hidesLocalCosts(repliedAgents);
  }

  /** Returns those of {@code agents} that need more repeaters than there are among them. */
  private int[] filterUnhiddenRepeaters(int[] agents) {
    long count = Arrays.stream(agents).filter(agent -> changes.apply(agent).isRepeater()).count();
    return Arrays.stream(agents)
        .filter(agent -> changes.apply(agent).minRepeaterCount() > count)
        .toArray();
  }

  /** A member that changes no part changes its local cost. */
  private boolean hidesLocalCosts(int[] agents) {
    long count =
        Arrays.stream(agents)
            .filter(agent -> !changes.apply(agent).isExposed())
            .limit(minMovers)
            .count();
    return count == 0 || count >= minMovers;
  }

  /** Reads each statement once, since round 0 has those of the whole zone. */
  private List<Part> listUnhiddenParts(int[] agents) {
    int[] countsByChangedParts = new int[Change.ALL_PARTS + 1];
    int[] countsByNovelParts = new int[Change.ALL_PARTS + 1];
    for (int agent : agents) {
      Change change = changes.apply(agent);
      int changedParts = change.isExposed() ? 0 : change.changedParts() & Change.ALL_PARTS;
      countsByChangedParts[changedParts]++;
      countsByNovelParts[changedParts & change.anonymousParts()]++;
    }
    // Fewer changes of the lookahead are left out themselves, which exempts the night.
    boolean hasLookahead = sumCounts(countsByChangedParts, Part.LOOKAHEAD) >= minMovers;
    return Arrays.stream(Part.values())
        .filter(part -> part != Part.NIGHT || hasLookahead)
        .filter(
            part -> {
              int moverCount = sumCounts(countsByChangedParts, part);
              int hidingCount =
                  isSplit(part, agents) ? moverCount : sumCounts(countsByNovelParts, part);
              return moverCount > 0 && minMovers > 1 && hidingCount < minMovers;
            })
        .toList();
  }

  private static int sumCounts(int[] countsByParts, Part part) {
    return IntStream.range(0, countsByParts.length)
        .filter(parts -> (parts & Change.getBit(part)) != 0)
        .map(parts -> countsByParts[parts])
        .sum();
  }

  private boolean isSplit(Part part, int[] agents) {
    int[] leftOut = leftOutByPart.get(part);
    return leftOut != null
        && Arrays.stream(filterMovers(part, agents)).noneMatch(toPredicate(leftOut))
        && keptAsNovel.stream().map(changes::apply).allMatch(Change::isNovel);
  }

  /**
   * Returns random movers of {@code part} to leave out, or empty if they are too few or have been
   * split. Those that the splits of other parts have left out are random too, and count toward it.
   */
  private Optional<int[]> drawSplit(Part part, RandomGenerator random) {
    int[] movers = filterMovers(part, members);
    int[] earlier =
        filterMovers(
            part,
            leftOutByPart.values().stream().flatMapToInt(Arrays::stream).distinct().toArray());
    int splitSize = Math.max(minMovers, MIN_SPLIT_SIZE);
    int drawCount = Math.max(0, splitSize - earlier.length);
    if (leftOutByPart.containsKey(part) || movers.length - drawCount < splitSize) {
      return Optional.empty();
    }
    int[] pool = selectSplitPool(movers, drawCount + splitSize);
    int[] drawn =
        random.ints(0, pool.length).distinct().limit(drawCount).map(row -> pool[row]).toArray();
    leftOutByPart.put(
        part, IntStream.concat(Arrays.stream(earlier), Arrays.stream(drawn)).toArray());
    return Optional.of(drawn);
  }

  /**
   * Returns the {@code movers} among which a split is drawn. A novel plan is in every remainder, so
   * it can stay in instead of a random home. The split may then keep few homes of its pool, which
   * is too little randomness for another part with plans outside that pool
   * (journal/1900-splits-and-opt-outs.md).
   */
  private int[] selectSplitPool(int[] movers, int balancedSize) {
    IntPredicate isKnown =
        agent -> !changes.apply(agent).isNovel() && !changes.apply(agent).isExposed();
    int[] known = Arrays.stream(movers).filter(isKnown).toArray();
    if (known.length < balancedSize
        && known.length < Arrays.stream(members).filter(isKnown).count()) {
      return movers;
    }
    Arrays.stream(subtract(movers, known)).forEach(keptAsNovel::add);
    return known;
  }

  private static int[] subtract(int[] agents, int[] removed) {
    return Arrays.stream(agents).filter(toPredicate(removed).negate()).toArray();
  }

  private int[] filterMovers(Part part, int[] agents) {
    return Arrays.stream(agents)
        .filter(agent -> changes.apply(agent).changes(part) && !changes.apply(agent).isExposed())
        .toArray();
  }

  private static IntPredicate toPredicate(int[] agents) {
    int[] sorted = Arrays.stream(agents).sorted().toArray();
    return agent -> Arrays.binarySearch(sorted, agent) >= 0;
  }
}
