package org.treeplan.testkit.fault;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.treeplan.cli.Main;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.cost.Objective;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.testkit.benchmark.StandardFaults;

/**
 * Runs with a lookahead, amendments and daily inputs, through the CLI and HTTP and under the
 * standard faults.
 */
record DayScenarios(FaultCluster cluster, FaultRun run, Random random) {
  private static final int LOCAL_HOUR = 16;
  private static final int CAP_START_SLOT = 76;
  private static final int CAP_END_SLOT = 84;

  /** Returns {@code spec} for today in a time zone where it is late afternoon. */
  static ClusterSpec moveToAfternoon(ClusterSpec spec) {
    int offsetHours =
        Math.floorMod(LOCAL_HOUR - LocalTime.now(ZoneOffset.UTC).getHour() + 12, 24) - 12;
    ZoneId zone = ZoneId.of("Etc/GMT%+d".formatted(-offsetHours));
    return spec.withDay(
        new DeliveryDay(LocalDate.now(zone), zone, spec.day().slotSeconds()), spec.dayCount());
  }

  /**
   * Lowers the evening twice. Before the first amendment, some homes revise the rest of their day.
   */
  void amendToday() throws IOException, InterruptedException {
    DatedPlans plans = submitPlans();
    Map<String, int[][]> revisions = new TreeMap<>();
    for (String agentId : cluster.listAgentIds().subList(0, 5)) {
      revisions.put(agentId, plans.writeRevision(agentId));
    }
    run.finishRun(openRunByCli());
    run.waitForInstructions();
    for (var revision : revisions.entrySet()) {
      plans.sendPlans(revision.getKey(), revision.getValue(), 4 * LOCAL_HOUR);
    }
    discardRuns();

    Path capFile =
        writeFile(
            "cap.csv",
            List.of("from,to,limit (W)", "19:00,21:00," + computeCapWatts(run.fetchStatus().id())));
    run.finishRun(openRunByCli("--upper-limit=" + capFile));
    requireMetLimits();

    OpenRunBody body = new OpenRunBody();
    body.onlyIfMet = true;
    body.upperLimitWatts =
        LongStream.generate(() -> Objective.MAX_CURVE_VALUE)
            .limit(DatedPlans.DAY_SLOT_COUNT)
            .toArray();
    Arrays.fill(
        body.upperLimitWatts,
        CAP_START_SLOT,
        CAP_END_SLOT,
        computeCapWatts(run.fetchStatus().id()));
    StandardFaults faults = openRunByHttp(body);
    restartProcesses(run.orderReplicas().subList(0, 1), () -> run.finishRun(faults));
    requireMetLimits();

    run.attachRun(executeCommand("run --rolling"), Set.of());
    run.waitForStatus("is final", RunView::isFinal);
    requireMetLimits();
  }

  /** Kills the leader in a dry run, and the root's host in a run that cannot meet its cap. */
  private void discardRuns() throws IOException, InterruptedException {
    String resultId = run.fetchStatus().id();
    List<Object> before = fetchResultAndInstructions();
    for (boolean isDryRun : List.of(true, false)) {
      OpenRunBody body = new OpenRunBody();
      body.dryRun = isDryRun;
      body.onlyIfMet = true;
      body.reduce =
          new OpenRunBody.Reduction(
              computeCapWatts(resultId), LocalTime.of(19, 0), LocalTime.of(21, 0), null);
      cluster.network().resetLinks(FaultRun.LINK_DELAY_MILLIS);
      run.attachRun(sendRequest(body), Set.of());
      run.waitForSearch();
      restartProcesses(
          isDryRun ? run.orderReplicas().subList(0, 1) : List.of(run.findRootHost()), () -> {});
      run.waitForStatus("is discarded", RunView::isDiscarded);
    }
    run.attachRun(resultId, run.getOfflineAgentIdsByRun().getOrDefault(resultId, Set.of()));
    if (!fetchResultAndInstructions().equals(before)) {
      throw new IllegalStateException("a discarded run has changed the export or an instruction");
    }
  }

  private List<Object> fetchResultAndInstructions() throws IOException, InterruptedException {
    run.waitForInstructions();
    List<Object> answers = new ArrayList<>(List.of(executeCommand("export --format json")));
    for (String id : cluster.listAgentIds()) {
      JsonNode instruction =
          cluster
              .local()
              .getClient(cluster.local().getManifest().findHost(id))
              .getJson("/v1/agents/" + id + "/instruction/" + run.getDate());
      answers.add(List.of(instruction.path("run"), instruction.path("values")));
    }
    return answers;
  }

  /** Kills the leader after the horizon has changed. */
  void restartWithLookahead() throws IOException, InterruptedException {
    submitPlans();
    OpenRunBody body = new OpenRunBody();
    body.lookaheadHours = 16;
    StandardFaults faults = openRunByHttp(body);
    run.waitForStatus("has a second epoch", status -> status.tree().epoch() > 1);
    restartProcesses(run.orderReplicas().subList(0, 1), () -> run.finishRun(faults));
    requireMetLimits();
  }

  /** Sets the prices and a limit of an open run, and then kills every replica. */
  void setLateInputs() throws IOException, InterruptedException {
    submitPlans();
    StandardFaults faults = openRunByCli("--start-at=PT60S");
    run.waitForStatus("has a root", status -> status.tree().epoch() > 0);
    List<Double> prices =
        random.ints(DatedPlans.DAY_SLOT_COUNT, 10, 200).asDoubleStream().boxed().toList();
    List<Long> limits =
        Collections.nCopies(DatedPlans.DAY_SLOT_COUNT, 1200L * cluster.listAgentIds().size());
    executeCommand(
        "inputs set --cost price",
        "--prices=" + writeFile("prices.csv", prices.stream().map(Object::toString).toList()));
    cluster
        .local()
        .getLedgerClient()
        .sendRequest("PATCH", "/v1/inputs/" + run.getDate(), Map.of("upper_limit_watts", limits));
    run.getRecorder().recordInputs(run.getDate(), prices, limits);
    restartProcesses(run.orderReplicas(), () -> {});
    run.finishRun(faults);
    requireMetLimits();
  }

  interface Step {
    void execute() throws InterruptedException;
  }

  void restartProcesses(List<ProcessEntry> processes, Step whileDown)
      throws IOException, InterruptedException {
    cluster.processes().killProcesses(processes);
    whileDown.execute();
    cluster.processes().recoverProcesses(processes);
  }

  DatedPlans submitPlans() {
    DatedPlans plans = new DatedPlans(cluster.local(), run.getDate());
    plans.submitPlans();
    return plans;
  }

  private StandardFaults startFaults() throws IOException, InterruptedException {
    cluster.network().resetLinks(FaultRun.LINK_DELAY_MILLIS);
    StandardFaults faults =
        new StandardFaults(cluster.local(), cluster.listAgentIds(), random.nextLong());
    faults.injectInitialFaults();
    return faults;
  }

  StandardFaults openRunByCli(String... options) throws IOException, InterruptedException {
    StandardFaults faults = startFaults();
    run.attachRun(
        executeCommand("run --cutoff PT3M --finalize converged", options),
        faults.getOfflineAgentIds());
    return faults;
  }

  private StandardFaults openRunByHttp(OpenRunBody body) throws IOException, InterruptedException {
    StandardFaults faults = startFaults();
    run.attachRun(sendRequest(body), faults.getOfflineAgentIds());
    return faults;
  }

  private String sendRequest(OpenRunBody body) throws IOException, InterruptedException {
    body.date = run.getDate();
    body.cutoff = OffsetDateTime.now(ZoneOffset.UTC).plusMinutes(3);
    body.finalize = OpenRunBody.Finalization.CONVERGED;
    return new RunClient(cluster.local().getLedgerClient()).openRun(body);
  }

  /** Returns 97% of the highest slot from 19:00 to 21:00. */
  private long computeCapWatts(String runId) throws IOException, InterruptedException {
    long[] watts =
        new RunClient(cluster.local().getLedgerClient()).getLatestRound(runId).totalWatts();
    return Arrays.stream(watts, CAP_START_SLOT, CAP_END_SLOT).max().orElseThrow() * 97 / 100;
  }

  /** Also requires the lookahead. */
  private void requireMetLimits() throws IOException, InterruptedException {
    RunView status = run.fetchStatus();
    if (!status.limitViolations().isEmpty() || status.lookaheadPeakWatts() == null) {
      throw new IllegalStateException(
          "run %s has limit_violations %s and lookahead_peak_watts %s"
              .formatted(status.id(), status.limitViolations(), status.lookaheadPeakWatts()));
    }
  }

  private Path writeFile(String name, List<String> lines) throws IOException {
    return Files.write(
        cluster.local().getSpec().plans().path().resolve(run.getDate().toString()).resolve(name),
        lines);
  }

  /** Runs the CLI for this date, and returns its output. */
  private String executeCommand(String command, String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
    Collections.addAll(arguments, options);
    arguments.add("--date=" + run.getDate());
    arguments.add(
        "--credentials=" + Path.of(cluster.local().getManifest().caCertificate()).getParent());
    StringWriter output = new StringWriter();
    int status =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .execute(arguments.toArray(String[]::new));
    if (status != 0) {
      throw new IOException("treeplan " + command + " exited with status " + status);
    }
    return output.toString().strip();
  }
}
