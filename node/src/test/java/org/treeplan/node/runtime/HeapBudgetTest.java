package org.treeplan.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
  private final List<Long> usedBytesAtCollections = new ArrayList<>();
  private long liveBytes = 20;
  private long garbageBytes;
  private final HeapBudget budget =
      new HeapBudget(
          64,
          () -> liveBytes + garbageBytes,
          () -> {
            usedBytesAtCollections.add(liveBytes + garbageBytes);
            garbageBytes = 0;
          });

  @Test
  void collectsBeforeTheBudgetIsUsedUp() {
    allocateGarbage(50);
    assertThat(usedBytesAtCollections).containsExactly(41L, 41L);
  }

  @Test
  void letsLiveDataExceedTheBudgetWithoutCollectingAtEachCheck() {
    liveBytes = 200;
    allocateGarbage(150);
    assertThat(usedBytesAtCollections).containsExactly(201L, 301L);
  }

  @Test
  void returnsToTheBudgetAfterAnotherCollectionHasFreedTheLiveData() {
    liveBytes = 200;
    allocateGarbage(1);
    liveBytes = 20;
    allocateGarbage(30);
    assertThat(usedBytesAtCollections).containsExactly(201L, 41L);
  }

  private void allocateGarbage(int byteCount) {
    for (int index = 0; index < byteCount; index++) {
      garbageBytes++;
      budget.collectIfDue();
    }
  }
}
