package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.JavaCommand;
import org.treeplan.cli.local.PortBlock;

/** Runs the commands of docs/pilot.md, with a process for each of 100 homes. Needs about 16 GB. */
@Tag("slow")
class PilotWalkthroughIT {
  private static final int HOME_COUNT = 100;
  private static final Pattern SHELL_BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");

  @TempDir Path directory;

  @Test
  void everyHomeGetsASelectionAndTheScheduleIsSet() throws Exception {
    List<String> blocks = new ArrayList<>();
    SHELL_BLOCK
        .matcher(Files.readString(Path.of("../docs/pilot.md")))
        .results()
        .forEach(block -> blocks.add(block.group(1)));
    blocks.add("for i in $(seq 100); do call_home $i selection/$DATE >selection-$i.json; done\n");
    String output;
    try (PortBlock ports = PortBlock.reserveAnyBlock()) {
      blocks.set(0, createSettings(ports.allocateAddress().port()));
      output = runScript(String.join("", blocks));
    }

    long[] exportedWatts =
        Files.readAllLines(directory.resolve("total.csv")).stream()
            .skip(1)
            .mapToLong(row -> Long.parseLong(row.substring(row.lastIndexOf(',') + 1)))
            .toArray();
    assertThat(sumSelections(exportedWatts.length)).isEqualTo(exportedWatts);
    assertThat(Arrays.stream(exportedWatts).max().orElseThrow()).isLessThan(HOME_COUNT * 4600L / 2);
    assertThat(Files.readAllLines(directory.resolve("statuses.csv")))
        .filteredOn(row -> row.contains(",selected,"))
        .hasSize(HOME_COUNT);
    assertThat(output).contains("14:45");
  }

  /** Replaces the page's first block: free ports, and a time zone in which it is about 09:00. */
  private static String createSettings(int firstPort) {
    int hoursBehindUtc = Math.floorMod(LocalTime.now(ZoneOffset.UTC).getHour() + 3, 24) - 12;
    return """
        set -e
        export TZ=Etc/GMT%+d
        REPLICAS=127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d
        HOME_PORT=%d
        PATH=$PWD:$PATH
        trap 'kill -9 $(jobs -p)' EXIT
        """
        .formatted(hoursBehindUtc, firstPort, firstPort + 10, firstPort + 20, firstPort + 100);
  }

  private String runScript(String script) throws IOException, InterruptedException {
    List<String> java = JavaCommand.createCliCommand(List.of("-XX:TieredStopAtLevel=1"));
    Path launcher = directory.resolve("treeplan");
    Files.writeString(
        launcher,
        """
        #!/bin/sh
        [ "$1" = host ] && export JDK_JAVA_OPTIONS='@%s'
        exec '%s' "$@"
        """
            .formatted(
                Path.of("../packaging/jvm/home.options").toAbsolutePath(),
                String.join("' '", java)));
    assertThat(launcher.toFile().setExecutable(true)).isTrue();
    Path log = directory.resolve("script.log");
    Process shell =
        new ProcessBuilder("bash", "-c", script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      boolean hasSucceeded = shell.waitFor(20, TimeUnit.MINUTES) && shell.exitValue() == 0;
      String output = Files.readString(log);
      System.out.print(output);
      assertThat(hasSucceeded).as(output).isTrue();
      return output;
    } finally {
      shell.descendants().forEach(ProcessHandle::destroyForcibly);
      shell.destroyForcibly();
    }
  }

  private long[] sumSelections(int slotCount) throws IOException {
    long[] totalWatts = new long[slotCount];
    for (int home = 1; home <= HOME_COUNT; home++) {
      JsonNode selection =
          new ObjectMapper().readTree(directory.resolve("selection-" + home + ".json").toFile());
      assertThat(selection.path("counted_as").asText()).as("home-%s", home).isEqualTo("plan");
      Arrays.setAll(
          totalWatts, slot -> totalWatts[slot] + selection.path("values").get(slot).asLong());
    }
    return totalWatts;
  }
}
