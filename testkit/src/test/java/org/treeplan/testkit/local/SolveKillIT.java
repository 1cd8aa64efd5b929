package org.treeplan.testkit.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.JavaCommand;

@Timeout(300)
class SolveKillIT {
  @TempDir Path directory;
  @TempDir Path temporaryRoot;

  @Test
  void sigkillLeavesNoProcessAndNoTemporaryFile() throws Exception {
    TestClusters.writeHomes(directory, 300);
    List<String> command =
        JavaCommand.createCliCommand(List.of("-Djava.io.tmpdir=" + temporaryRoot));
    Collections.addAll(
        command,
        "solve",
        "--plans=plans",
        "--unit=kW",
        "--hosts=3",
        "--host-processes=3",
        "--replicas=1",
        "--output=output");
    Path logFile = directory.resolve("solve.log");
    Process solve = TestProcesses.startProcess(command, logFile);
    List<ProcessHandle> children;
    try {
      while (solve.children().count() < 4) {
        assertThat(solve.waitFor(50, TimeUnit.MILLISECONDS))
            .as(Files.readString(logFile))
            .isFalse();
      }
      assertThat(temporaryRoot).isNotEmptyDirectory();
      children = solve.children().toList();
    } finally {
      solve.destroyForcibly().waitFor();
    }

    TestProcesses.waitUntilExited(children);
    assertThat(temporaryRoot).isEmptyDirectory();
  }
}
