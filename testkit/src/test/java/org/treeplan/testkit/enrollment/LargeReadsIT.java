package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;

/** Concurrent reads of the largest submission at a host with a heap of 64 MB. */
@Timeout(300)
class LargeReadsIT {
  private static final int CLIENT_COUNT = 8;
  private final LocalDate date = LocalDate.now(ZoneOffset.UTC).plusDays(2);

  @TempDir Path root;

  @Test
  void theHostSurvives() throws Exception {
    ExecutorService clients = Executors.newFixedThreadPool(CLIENT_COUNT);
    try (var deployment = new TestDeployment(root)) {
      deployment.startSingleReplica(ZoneOffset.UTC);
      deployment.joinHome("home", deployment.runAsOperator("enroll invite a --daily-kwh 9"), "");
      deployment.setHeapMebibytes(64);
      deployment.startProcess("host", "home");
      ApiClient host = deployment.createHostClient("home");
      deployment.waitUntil(() -> host.getJson("/health").has("status"));
      host.sendJson("PUT", "/v1/agents/a/plans/" + date, createSubmission(), Object.class);
      String token = deployment.readHost("home").apiToken();

      for (String resource : List.of("plans", "days")) {
        String path = "/v1/agents/a/" + resource + "/" + date;
        Callable<Boolean> read =
            () -> {
              try {
                return deployment.getStatus("home", token, path) == 200;
              } catch (IOException evicted) {
                return false;
              }
            };
        clients.invokeAll(Collections.nCopies(3 * CLIENT_COUNT, read));

        assertThat(read.call()).as(resource).isTrue();
      }
    } finally {
      clients.shutdownNow();
    }
  }

  private Map<String, ?> createSubmission() {
    return Map.of(
        "plans",
        IntStream.range(0, 256)
            .mapToObj(
                index ->
                    Map.of(
                        "start",
                        date + "T00:00:00Z",
                        "duration",
                        "PT24H",
                        "unit",
                        "W",
                        "values",
                        Collections.nCopies(24, index),
                        "payload",
                        Map.of("note", "€" + index + "x".repeat(12_000))))
            .toList());
  }
}
