package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;

/** A replica in its own JVM. It answers {@code append ID BYTES}, {@code read} and {@code role}. */
final class ReplicaProcess implements AutoCloseable {
  private final Process process;
  private final PrintWriter requests;
  private final BufferedReader responses;

  /** {@code fileSizeLimit} is the argument of {@code ulimit -f}, in 512-byte blocks. */
  ReplicaProcess(RaftConfig config, String fileSizeLimit) throws IOException {
    process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -f $0; exec \"$@\"",
                fileSizeLimit,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                ReplicaProcess.class.getName(),
                String.valueOf(config.replicaIndex()),
                String.join(",", config.addresses()),
                config.bindHost(),
                config.dataDirectory().toString(),
                config.credentialsDirectory().toString())
            .redirectError(config.credentialsDirectory().resolve("stderr.log").toFile())
            .start();
    requests = new PrintWriter(process.outputWriter(StandardCharsets.UTF_8), true);
    responses = process.inputReader(StandardCharsets.UTF_8);
  }

  void sendRequest(String request) {
    requests.println(request);
  }

  String readResponse() throws IOException {
    return Objects.requireNonNull(responses.readLine(), "the replica process has exited");
  }

  String executeRequest(String request) throws IOException {
    sendRequest(request);
    return readResponse();
  }

  /** Repeats {@code request} while the replica is unavailable. */
  String retryRequest(String request) throws Exception {
    String response = executeRequest(request);
    while (response.contains("unavailable")) {
      Thread.sleep(20);
      response = executeRequest(request);
    }
    return response;
  }

  void sendSignal(String name) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor())
        .isZero();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  public static void main(String[] args) throws IOException {
    var state = new CommandSet();
    var config =
        new RaftConfig(
            Integer.parseInt(args[0]),
            List.of(args[1].split(",")),
            args[2],
            Path.of(args[3]),
            Path.of(args[4]));
    RatisLog log = RatisLog.start(config, state, List::of);
    for (var input = new Scanner(System.in, StandardCharsets.UTF_8); input.hasNext(); ) {
      CompletableFuture<String> response =
          switch (input.next()) {
            case "append" ->
                log.append(CommandSet.createCommand(input.nextInt(), input.nextInt()))
                    .thenApply(result -> "committed");
            case "read" -> log.awaitReadBarrier().thenApply(ignored -> state.getIds().toString());
            default -> CompletableFuture.completedFuture(log.getHealth().role().name());
          };
      System.out.println(response.exceptionally(Throwable::getMessage).join());
    }
    System.exit(0);
  }
}
