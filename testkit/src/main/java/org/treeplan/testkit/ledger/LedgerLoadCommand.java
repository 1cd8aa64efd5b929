package org.treeplan.testkit.ledger;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.cli.Main;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.enroll.GatewayEnrollment;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.raft.RaftConfig;
import org.treeplan.node.raft.RemoteLog;
import org.treeplan.node.raft.ReplicaProtocol.EntryKind;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Request;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.schema.Codec;
import picocli.CommandLine;
import picocli.CommandLine.Option;

@CommandLine.Command(
    name = "ledger-load",
    description =
        "Time every command, query and page of three ledger replicas, without connected homes.")
public final class LedgerLoadCommand implements Callable<Integer> {
  private static final int REPLICA_COUNT = 3;
  private static final int HOMES_PER_FEEDER = 100;
  private static final int SUBSTATION_COUNT = 24;
  private static final Codec<Reply> REPLY = Codec.of(Reply.class);

  @Option(names = "--homes", description = "Homes to enroll (default: ${DEFAULT-VALUE}).")
  private int homeCount = 1_000_000;

  @Option(names = "--runs", description = "Runs on consecutive dates (default: ${DEFAULT-VALUE}).")
  private int runCount = 1;

  @Option(names = "--backup-bytes", description = "Size of a backup (default: ${DEFAULT-VALUE}).")
  private int backupBytes = 800;

  @Option(
      names = "--window",
      description = "Concurrent requests of hosts (default: ${DEFAULT-VALUE}).")
  private int windowSize = 30_000;

  @Option(
      names = "--kills",
      description = "How often the leader is killed (default: ${DEFAULT-VALUE}).")
  private int killCount = 1;

  @Option(
      names = "--data-dir",
      required = true,
      description = "The ledger's directory. Homes that it has are not enrolled again.")
  private Path directory = Path.of("");

  @Option(names = "--jvm-option", description = "A JVM option of the replicas.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--steps",
      split = ",",
      description = "Of enroll, runs, pages, snapshot, restart, failover and grid (default: all).")
  private Set<String> steps =
      Set.of("enroll", "runs", "pages", "snapshot", "restart", "failover", "grid");

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      LocalCluster cluster = LocalCluster.start(directory, createSpec(), cleanup);
      Path gatewayDirectory = directory.resolve("gateway");
      boolean isNew = !Files.exists(gatewayDirectory);
      if (isNew) {
        // Nothing dials a gateway that has no hosts.
        new GatewayEnrollment("synthetic", Endpoint.createLoopback(1), Endpoint.createLoopback(2))
            .addGateway(directory.resolve("deployment/operator"), gatewayDirectory);
      }
      Path replica = directory.resolve("deployment/ledger-0");
      var gateway = cleanup.addResource(new SyntheticGateway(gatewayDirectory));
      var load =
          new Load(
              cluster,
              gateway,
              cleanup.addResource(new StepTimer(gateway)),
              cleanup.addResource(
                  new RemoteLog(
                      RaftConfig.read(replica.resolve("config"), replica.resolve("data")))));
      if (isNew && !steps.contains("enroll")) {
        load.timer.measureStep("append the enrollments", load::appendEnrollments);
      } else if (isNew) {
        var enrollment = new SyntheticEnrollment(cluster, homeCount);
        writeCsv(
            "invitees.csv",
            "agent_id,daily_kwh",
            homeCount,
            home -> SyntheticRun.getAgentId(home) + "," + (8 + home % 4));
        load.measureCli("enroll invite --csv ~/invitees.csv --output ~/tokens.csv");
        enrollment.readTokens(directory.resolve("tokens.csv"));
        load.timer.measureStep("enroll", enrollment::enrollHomes);
      }
      load.measureSteps();
    }
    return 0;
  }

  private void writeCsv(String name, String header, int rowCount, IntFunction<String> formatRow)
      throws IOException {
    Stream<String> lines =
        Stream.concat(Stream.of(header), IntStream.range(0, rowCount).mapToObj(formatRow));
    Files.write(directory.resolve(name), lines.toList());
  }

  private ClusterSpec createSpec() {
    List<String> options = new ArrayList<>(List.of("-XX:-UseParallelGC", "-XX:+UseG1GC", "-Xmx4g"));
    options.addAll(jvmOptions);
    return new ClusterSpec(
        new PlanDirectory(directory, 1, 96, 0, List.of()),
        ClusterSpec.createNominalDay(),
        1,
        0,
        REPLICA_COUNT,
        TreeSettings.DEFAULT_MIN_MOVERS,
        false,
        options);
  }

  private final class Load {
    final LocalCluster cluster;
    final SyntheticGateway gateway;
    final StepTimer timer;
    final RemoteLog log;
    final ApiClient api;
    final List<ProcessEntry> replicas;
    String runId = "";

    Load(LocalCluster cluster, SyntheticGateway gateway, StepTimer timer, RemoteLog log) {
      this.cluster = cluster;
      this.gateway = gateway;
      this.timer = timer;
      this.log = log;
      api = cluster.getLedgerClient();
      replicas = cluster.getManifest().listProcesses(ClusterManifest.Role.LEDGER);
    }

    void measureSteps() throws IOException, InterruptedException {
      for (int run = 0; run < runCount && steps.contains("runs"); run++) {
        measureRun();
      }
      if (steps.contains("pages")) {
        measurePages();
      }
      if (steps.contains("snapshot")) {
        timer.measureStep(
            "snapshot: capture",
            () -> log.submit(findLeader(), EntryKind.SNAPSHOT, new byte[0]).join());
        timer.measureStep("snapshot: the next 30 s", () -> Thread.sleep(30_000));
      }
      for (int kill = 0; kill < killCount && steps.contains("failover"); kill++) {
        measureFailover();
      }
      if (steps.contains("restart")) {
        ProcessEntry follower = replicas.get((findLeader() + 1) % REPLICA_COUNT);
        cluster.killProcess(follower);
        DurableFiles.deleteRecursively(Path.of(follower.dataDirectory()));
        timer.measureStep(
            "restart a follower with an empty disk", () -> cluster.restartProcess(follower));
      }
      if (steps.contains("grid")) {
        writeGrid();
        measureCli("grid set ~");
        measureCli("grid show");
        long key = openRun().key();
        measureRequests(
            "all homes: definition with zones", host -> new Query.GetSpec(key), Reply.Spec.class);
        measureCli("grid clear");
      }
    }

    void appendEnrollments() throws IOException, InterruptedException {
      int leader = findLeader();
      SyntheticEnrollment.createCommands(homeCount, System.currentTimeMillis())
          .forEach(
              command ->
                  log.submit(leader, EntryKind.COMMAND, LedgerFormat.encodeCommand(command))
                      .join());
    }

    private RunSpec openRun() throws IOException, InterruptedException {
      String date =
          LocalDate.now(ZoneOffset.UTC)
              .plusDays(2L + api.getJson("/v1/runs").findValues("id").size())
              .toString();
      Map<String, String> body =
          Map.of(
              "date",
              date,
              "cutoff",
              Instant.now().plus(Duration.ofHours(1)).toString(),
              "finalize",
              "converged");
      timer.measureStep(
          "open a run",
          () -> runId = api.sendJson("POST", "/v1/runs", body, OpenRunBody.Opened.class).id());
      long key = ((Reply.Runs) gateway.sendRequest(0, new Query.GetRuns(date)).join()).runs()[0];
      Reply reply = gateway.sendRequest(0, new Query.GetSpec(key)).join();
      System.out.println("bytes of a home's definition of the run: " + REPLY.encode(reply).length);
      return ((Reply.Spec) reply).spec();
    }

    private void measureRun() throws IOException, InterruptedException {
      RunSpec spec = openRun();
      long key = spec.key();
      var run = new SyntheticRun(spec);
      var selection =
          new Query.GetTokens(
              new Query.RoundSelector(runId, false, Optional.empty()), Optional.empty());
      measureRequests("all homes: definition", host -> new Query.GetSpec(key), Reply.Spec.class);
      measureCommand("attendance of all", run.createAttendance());
      measureCommand("tokens of round 0", run.createTokens(1));
      measureCommand("round 0", run.createJoins());
      Reply.Tokens initial = (Reply.Tokens) gateway.sendRequest(0, selection).join();
      System.out.println("bytes of a home's selection: " + REPLY.encode(initial).length);
      for (int percent : new int[] {60, 5}) {
        measureCommand("tokens of " + percent + "%", run.createTokens(percent / 100.0));
        measureCommand("round", run.createRound(initial.totalWatts()));
      }
      timer.measureStep("5 s of an open run", () -> Thread.sleep(5000));
      measureCommand("close", new Command.CloseRun(key, 0));
      measureRequests("all homes: selection", host -> selection, Reply.Tokens.class);
      byte[] ciphertext = new byte[backupBytes];
      new SplittableRandom(1).nextBytes(ciphertext);
      measureRequests(
          "all homes: store the backup",
          host ->
              new Command.StoreBackups(
                  spec.request().date(),
                  key,
                  List.of(new Command.Backup(host, spec.openedAtMillis(), ciphertext))),
          Reply.Done.class);
      measureRequests(
          "all homes: read the backup",
          host -> new Query.GetBackups(spec.request().date(), new int[] {host}),
          Reply.Backups.class);
      measureRequests(
          "all homes: own enrollment",
          host -> new Query.GetAgents(new int[] {host}),
          Reply.Agents.class);
    }

    private void measurePages() throws InterruptedException {
      String run = "/v1/runs/" + runId;
      for (String path :
          List.of(
              "/metrics",
              "/v1/runs",
              "/v1/current-runs",
              "/v1/versions",
              run,
              run + "/rounds",
              run + "/baseline",
              run + "/agents?limit=200&details=true&sort=missed_days",
              run + "/agents?search=999999&limit=200",
              run + "/agents")) {
        timer.measureStep(path.replace(runId, "ID"), () -> api.sendRequest("GET", path, null));
      }
      for (String command :
          List.of(
              "status",
              "homes",
              "enroll list",
              "export --date " + runId.substring(0, runId.lastIndexOf('-')),
              "backup --config ~/deployment/ledger-0/config --output ~/backup-" + runId + ".zip")) {
        measureCli(command);
      }
    }

    private void measureFailover() throws IOException, InterruptedException {
      int leader = findLeader();
      timer.measureStep(
          "kill the leader, until a commit",
          () -> {
            cluster.killProcess(replicas.get(leader));
            for (int attempt = 0;
                log.submit(
                        (leader + 1 + attempt % 2) % REPLICA_COUNT, EntryKind.BARRIER, new byte[0])
                    .handle((result, failure) -> failure != null)
                    .join();
                attempt++) {
              Thread.sleep(5);
            }
          });
      timer.measureStep("restart it", () -> cluster.restartProcess(replicas.get(leader)));
    }

    private void measureCommand(String name, Command command)
        throws IOException, InterruptedException {
      int leader = findLeader();
      byte[] entry = LedgerFormat.encodeCommand(command);
      timer.measureStep(
          name + " (" + entry.length + " bytes)",
          () -> {
            if (REPLY.decode(log.submit(leader, EntryKind.COMMAND, entry).join())
                instanceof Reply.Refused refused) {
              throw refused.toException();
            }
          });
    }

    private void measureRequests(
        String name, IntFunction<Request> createRequest, Class<? extends Reply> replyType)
        throws InterruptedException {
      timer.measureStep(
          name, () -> gateway.sendFromAllHosts(homeCount, windowSize, createRequest, replyType));
    }

    private int findLeader() throws IOException, InterruptedException {
      return replicas.indexOf(cluster.findLeader());
    }

    private void writeGrid() throws IOException {
      writeCsv(
          "grid.csv",
          "node_id,parent_id,import_limit_kw,export_limit_kw",
          SUBSTATION_COUNT + 1 + homeCount / HOMES_PER_FEEDER,
          node ->
              "node-"
                  + node
                  + (node < SUBSTATION_COUNT ? "," : ",node-" + node % SUBSTATION_COUNT)
                  + ",1000000,1000000");
      writeCsv(
          "homes.csv",
          "agent_id,node_id",
          homeCount,
          home ->
              SyntheticRun.getAgentId(home)
                  + ",node-"
                  + (SUBSTATION_COUNT + home / HOMES_PER_FEEDER));
    }

    /** Runs an operator's command in this process. A tilde stands for the data directory. */
    void measureCli(String command) throws InterruptedException {
      String line =
          command.contains("--config") ? command : command + " --credentials ~/deployment/operator";
      String[] arguments =
          Stream.of(line.split(" "))
              .map(word -> word.replace("~", directory.toString()))
              .toArray(String[]::new);
      timer.measureStep(
          command.replaceAll(" (--|~).*", ""),
          () -> {
            int status =
                Main.createCommandLine()
                    .setOut(new PrintWriter(Writer.nullWriter()))
                    .execute(arguments);
            if (status != 0) {
              throw new IOException("exit status " + status);
            }
          });
    }
  }
}
