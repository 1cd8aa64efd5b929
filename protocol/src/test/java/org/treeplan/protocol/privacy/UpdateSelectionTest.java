package org.treeplan.protocol.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class UpdateSelectionTest {
  private static final int MIN_MOVERS = 32;
  private static final int LOAD = Change.getBit(Part.LOAD);
  private static final int ENERGY = LOAD | Change.getBit(Part.ENERGY);
  private static final int NIGHT = LOAD | Change.getBit(Part.LOOKAHEAD);

  private final List<Change> changes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"31, 0, 0", "32, 0, 32", "32, 5, 37", "31, 32, 0", "31, 33, 32", "0, 100, 68"})
  void needsMinMoversNovelPlansOrARandomSplit(int novelCount, int knownCount, int expectedCount) {
    addHomes(novelCount, ENERGY, ENERGY);
    addHomes(knownCount, ENERGY, 0);

    assertThat(selectMembers(1).getMembers()).hasSize(expectedCount);
  }

  @ParameterizedTest
  @EnumSource(names = {"ENERGY", "LOOKAHEAD"})
  void leavesOutTheFewHomesThatChangeAnotherPart(Part part) {
    addHomes(40, LOAD, LOAD);
    addHomes(31, LOAD | Change.getBit(part), LOAD | Change.getBit(part));

    assertThat(selectMembers(1).getMembers()).isEqualTo(IntStream.range(0, 40).toArray());
  }

  /** The 40 homes that repeat nothing do not hide a repeated slot. */
  @ParameterizedTest
  @CsvSource({"7, 47", "8, 49"})
  void aRepeatedSlotNeedsItsNumberOfRepeaters(int repeaterCount, int expectedCount) {
    addHomes(40, LOAD, LOAD);
    changes.addAll(
        Collections.nCopies(repeaterCount, new Change(LOAD, LOAD, false, 0, false, true)));
    changes.add(new Change(LOAD, LOAD, false, 9, false, true));

    UpdateSelection selection = selectMembers(1);

    assertThat(selection.getMembers()).isEqualTo(IntStream.range(0, expectedCount).toArray());
    int[] withoutOneRepeater = Arrays.stream(listAgents()).filter(agent -> agent != 40).toArray();
    assertThat(selection.permitsOpening(withoutOneRepeater)).isFalse();
  }

  @Test
  void homesThatAreLeftOutHideNoLoad() {
    addHomes(20, LOAD, LOAD);
    addHomes(20, NIGHT, NIGHT);

    assertThat(selectMembers(1).getMembers()).isEmpty();
  }

  @Test
  void novelLoadsDoNotHideAKnownNight() {
    addHomes(70, NIGHT, LOAD);

    assertThat(selectMembers(1).getMembers()).hasSize(70 - MIN_MOVERS);
  }

  @Test
  void anExposedSiteNeedsNoOtherHomeAndHidesNone() {
    addHomes(31, ENERGY, ENERGY);
    changes.add(new Change(ENERGY, ENERGY, true));
    changes.add(new Change(0, 0, true));

    assertThat(selectMembers(1).getMembers()).containsExactly(31, 32);
  }

  @ParameterizedTest
  @CsvSource({"31, 0", "32, 32"})
  void changesOfTheLocalCostAloneNeedMinMoversHomes(int homeCount, int expectedCount) {
    addHomes(homeCount, 0, 0);

    assertThat(selectMembers(1).getMembers()).hasSize(expectedCount);
  }

  @Test
  void aSplitKeepsThePlansWhileTheyAreNovel() {
    addHomes(10, ENERGY, ENERGY);
    addHomes(54, ENERGY, 0);

    UpdateSelection selection = selectMembers(1);

    assertThat(selection.getMembers()).hasSize(32).startsWith(IntStream.range(0, 10).toArray());
    assertThat(selection.permitsOpening(selection.getMembers())).isTrue();
    changes.set(0, new Change(ENERGY, 0, false));
    assertThat(selection.permitsOpening(selection.getMembers())).isFalse();
  }

  /** Leaving out 32 of the 33 homes that revert would leave a known set in the load. */
  @Test
  void aSplitOfOnePartIsRandomInTheOthers() {
    addHomes(31, ENERGY, ENERGY);
    addHomes(33, ENERGY, 0);
    addHomes(40, LOAD, 0);

    assertThat(
            Arrays.stream(selectMembers(1).getMembers())
                .filter(agent -> agent >= 31 && agent < 64)
                .count())
        .isBetween(5L, 25L);
  }

  @Test
  void eachSplitIsDrawnAfresh() {
    addHomes(64, LOAD, 0);

    int[] first = selectMembers(1).getMembers();

    assertThat(selectMembers(2).getMembers()).hasSameSizeAs(first).isNotEqualTo(first);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "4, 15, 0", "4, 16, 8"})
  void aSmallZoneNeedsALargerSplitUnlessItIsClassic(int minMovers, int count, int expectedCount) {
    addHomes(count, LOAD, 0);

    assertThat(
            new UpdateSelection(minMovers, listAgents(), changes::get, new SplittableRandom(1))
                .getMembers())
        .hasSize(expectedCount);
  }

  @Test
  void checksTheRuleAgainOnTheHomesThatHaveReplied() {
    addHomes(33, ENERGY, ENERGY);
    UpdateSelection selection = selectMembers(1);

    assertThat(selection.permitsOpening(IntStream.range(0, 32).toArray())).isTrue();
    assertThat(selection.permitsOpening(IntStream.range(0, 31).toArray())).isFalse();
    changes.set(0, new Change(NIGHT, NIGHT, false));
    assertThat(selection.permitsOpening(listAgents())).as("after a revision").isFalse();
  }

  @Test
  void aSplitIsVoidIfAHomeThatItLeavesOutHasReplied() {
    addHomes(64, LOAD, 0);
    UpdateSelection selection = selectMembers(1);

    assertThat(selection.permitsOpening(selection.getMembers())).isTrue();
    assertThat(selection.permitsOpening(listAgents())).isFalse();
  }

  @Test
  void everyPartOfARandomUpdateIsUnchangedOrNovelOrSplit() {
    SplittableRandom random = new SplittableRandom(1);
    int splitCount = 0;
    for (int seed = 0; seed < 500; seed++) {
      changes.clear();
      for (int group = 0; group < 3; group++) {
        int parts = LOAD | random.nextInt(8);
        addHomes(random.nextInt(70), parts, parts & random.nextInt(8));
      }
      int[] members = selectMembers(seed).getMembers();
      for (Part part : Part.values()) {
        List<Change> movers =
            Arrays.stream(members)
                .mapToObj(changes::get)
                .filter(home -> home.changes(part))
                .toList();
        long waitingCount = changes.stream().filter(home -> home.changes(part)).count();
        if (!movers.isEmpty()
            && movers.stream().filter(home -> home.isAnonymous(part)).count() < MIN_MOVERS) {
          splitCount++;
          assertThat(movers.size())
              .as("%s of seed %s", part, seed)
              .isBetween(MIN_MOVERS, (int) waitingCount - MIN_MOVERS);
        }
      }
    }
    assertThat(splitCount).isGreaterThan(50);
  }

  private void addHomes(int count, int changedParts, int novelParts) {
    changes.addAll(Collections.nCopies(count, new Change(changedParts, novelParts, false)));
  }

  private int[] listAgents() {
    return IntStream.range(0, changes.size()).toArray();
  }

  private UpdateSelection selectMembers(long seed) {
    return new UpdateSelection(MIN_MOVERS, listAgents(), changes::get, new SplittableRandom(seed));
  }
}
