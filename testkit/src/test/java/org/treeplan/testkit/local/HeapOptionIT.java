package org.treeplan.testkit.local;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;

@Timeout(300)
class HeapOptionIT {
  /** The computed sizes of this cluster are about -Xms128m and -Xmx512m. */
  @ParameterizedTest
  @ValueSource(strings = {"-Xmx120m", "-Xms600m"})
  void startsWithAHeapSizeOutsideTheComputedRange(String option, @TempDir Path directory)
      throws Exception {
    var spec =
        TestClusters.createSpec(TestClusters.writeHomes(directory, 96), 3, false, List.of(option));
    try (ExitCleanup cleanup = new ExitCleanup()) {
      assertThatNoException()
          .isThrownBy(
              () ->
                  LocalCluster.start(directory.resolve("cluster"), spec, cleanup)
                      .requireAllAlive());
    }
  }
}
