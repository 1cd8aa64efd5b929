package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.privacy.Reading.Content.DELTA;
import static org.treeplan.testkit.privacy.Reading.Content.FIRST_MASK;
import static org.treeplan.testkit.privacy.Reading.Content.MASKED_DELTA;
import static org.treeplan.testkit.privacy.Reading.Content.SECOND_MASK;
import static org.treeplan.testkit.privacy.Reading.Role.COLLECTOR;
import static org.treeplan.testkit.privacy.Reading.Role.HOLDER;
import static org.treeplan.testkit.privacy.Reading.Role.RELAY;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpenableSumsTest {
  private final List<Reading> readings = new ArrayList<>();

  @Test
  void combinesTheReadingsOfSeveralRoles() {
    addReading(RELAY, MASKED_DELTA, 0);
    addReading(COLLECTOR, MASKED_DELTA, 0, 1, 2);
    assertThat(addReading(COLLECTOR, FIRST_MASK, 0, 1, 2)).isEmpty();
    assertThat(addReading(COLLECTOR, SECOND_MASK, 0, 1, 2)).containsExactly("[0, 1, 2]");
    assertThat(addReading(HOLDER, FIRST_MASK, 0)).containsExactly("[0, 1, 2]");
    assertThat(addReading(HOLDER, SECOND_MASK, 1, 2)).containsExactlyInAnyOrder("[0]", "[1, 2]");
  }

  @Test
  void subtractsNestedSums() {
    addReading(COLLECTOR, DELTA, 0, 1, 2);
    assertThat(addReading(COLLECTOR, DELTA, 0, 2)).containsExactlyInAnyOrder("[1]", "[0, 2]");
  }

  /** Returns the sums that are openable with the new reading. */
  private List<String> addReading(Reading.Role role, Reading.Content content, int... replies) {
    readings.add(new Reading(0, role, content, replies));
    return OpenableSums.computeBasis(readings, 3).stream().map(Arrays::toString).toList();
  }
}
