package org.treeplan.testkit.enrollment;

import java.nio.file.Path;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats the requests that the deployments of commit 61810fa6 have answered. */
class StoredResponsesIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path root;

  @ParameterizedTest
  @ValueSource(strings = {"homes", "nights", "grid"})
  void responsesAreUnchanged(String scenario) throws Exception {
    try (var deployment = new StoredDeployment("commit-61810fa6/" + scenario, root)) {
      deployment.replayLogs();

      deployment.assertResponses(path -> true);
    }
  }
}
