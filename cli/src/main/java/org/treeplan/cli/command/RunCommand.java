package org.treeplan.cli.command;

import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.ApiException;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.cli.client.RunClient;
import org.treeplan.node.ledgerapi.DailySchedule;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RunView;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "run",
    description = "Open a run for one delivery day, or amend its result, and print the id.",
    footer =
        "%nTIME is a time today in the ledger's time zone (15:00), a duration from now (PT10M),%nor an instant with an offset (2027-01-11T15:00+01:00).")
public final class RunCommand implements Callable<Integer> {
  private static final long POLL_MILLIS = 500;
  private static final String PROMPT_CUTOFF = "PT5M";
  private static final Pattern UNFINISHED_RUN = Pattern.compile("run (\\S+) is unfinished");

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(names = "--date", paramLabel = "DATE", description = "Delivery day (default: tomorrow).")
  private @Nullable LocalDate date;

  @Option(
      names = "--cutoff",
      paramLabel = "TIME",
      description =
          "The run is final by this time. With --reduce, --only-if-met, --dry-run or --rolling, the default is "
              + PROMPT_CUTOFF
              + " and --finalize converged.")
  private @Nullable String cutoff;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "Count the default plans at this time even if some homes have not joined.")
  private @Nullable String startAt;

  @Option(
      names = "--gate-closure",
      paramLabel = "TIME",
      description =
          "Count the plans that arrive until this time, and then optimize (default: halfway to the cutoff, at most 2 minutes after the start; the start for an amendment or with --finalize converged).")
  private @Nullable String gateClosure;

  @Option(
      names = "--finalize",
      paramLabel = "WHEN",
      description = "cutoff (default), or converged to finish without waiting for absent homes.")
  private OpenRunBody.@Nullable Finalization finalization;

  @Option(
      names = "--fresh",
      description =
          "Plan the whole day from the default plans instead of amending the date's result. For experiments: it may change elapsed slots, and is refused while enrolled homes follow the result.")
  private @Nullable Boolean fresh;

  @Option(
      names = "--no-limits",
      description =
          "Lift the limits that the run would inherit from the amended result, the date's inputs or the schedule. The grid's limits stay.")
  private @Nullable Boolean liftsLimits;

  @Option(
      names = "--lead-minutes",
      paramLabel = "N",
      description =
          "Change no slot that begins less than N minutes after the cutoff (default: "
              + OpenRunBody.DEFAULT_LEAD_MINUTES
              + ").")
  private @Nullable Integer leadMinutes;

  @Option(
      names = "--wait",
      description =
          "Wait until the run is final, then print its status. Exits with 3 if a limit is not met.")
  private boolean waitsUntilFinal;

  @Option(
      names = "--only-if-met",
      description = "Change nothing unless every limit is met. Implies --wait.")
  private @Nullable Boolean onlyIfMet;

  @Option(
      names = "--dry-run",
      description = "Change nothing, and print what the run would achieve. Implies --wait.")
  private @Nullable Boolean dryRun;

  @Option(
      names = "--rolling",
      description =
          "Amend as --amend-every does: count the waiting homes and restore the limits, but do not search for a lower cost.")
  private @Nullable Boolean rolling;

  @Mixin private ReductionOptions reduction = new ReductionOptions();
  @Mixin private RunSettingsOptions settings = new RunSettingsOptions();
  @Mixin private ClientOptions client = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    OpenRunBody body = new OpenRunBody();
    body.reduce = reduction.createReduction();
    body.onlyIfMet = onlyIfMet;
    body.dryRun = dryRun;
    body.rolling = rolling;
    boolean isConditional = Boolean.TRUE.equals(onlyIfMet) || Boolean.TRUE.equals(dryRun);
    if (cutoff == null && body.reduce == null && !isConditional && rolling == null) {
      throw new ParameterException(spec.commandLine(), "Missing required option: '--cutoff=TIME'");
    }
    body.finalize =
        cutoff == null && finalization == null ? OpenRunBody.Finalization.CONVERGED : finalization;
    body.fresh = fresh;
    body.noLimits = liftsLimits;
    body.leadMinutes = leadMinutes;
    ApiClient api = client.createClient();
    DailySchedule.View calendar = ScheduleCommand.sendRequest(api, "GET", null);
    body.date = date == null ? LocalDate.now(calendar.timeZone()).plusDays(1) : date;
    setTimes(body, calendar.timeZone());
    settings.applyTo(body, null, new CurveAligner.ForDay(calendar.createDay(body.date)));

    RunClient runs = new RunClient(api);
    String id = openRun(runs, body, calendar.timeZone());
    spec.commandLine().getOut().println(id);
    if (!waitsUntilFinal && !isConditional) {
      return ExitCode.OK;
    }
    RunView run = waitUntilEnded(runs, id);
    if (run.isAbandoned() && !run.isDiscarded()) {
      throw new IllegalStateException(StatusPrinter.describeAbandonedRun(run));
    }
    new RunPrinter(new StatusPrinter(spec.commandLine().getOut())).printRun(run);
    return RunExitCode.computeExitCode(run);
  }

  private void setTimes(OpenRunBody body, ZoneId zone) {
    ZonedDateTime now = ZonedDateTime.now(zone);
    body.cutoff = parseTime("--cutoff", Objects.requireNonNullElse(cutoff, PROMPT_CUTOFF), now);
    body.startAt = startAt == null ? null : parseTime("--start-at", startAt, now);
    body.gateClosure = gateClosure == null ? null : parseTime("--gate-closure", gateClosure, now);
  }

  /** A rolling amendment takes seconds, and the operator has not asked for it, so it is awaited. */
  private String openRun(RunClient runs, OpenRunBody body, ZoneId zone)
      throws IOException, InterruptedException {
    try {
      return runs.openRun(body);
    } catch (ApiException refusal) {
      Matcher blocking = UNFINISHED_RUN.matcher(String.valueOf(refusal.getMessage()));
      if (!blocking.find() || !runs.getRun(blocking.group(1)).rolling()) {
        throw refusal;
      }
      waitUntilEnded(runs, blocking.group(1));
      setTimes(body, zone);
      return runs.openRun(body);
    }
  }

  private static RunView waitUntilEnded(RunClient runs, String id)
      throws IOException, InterruptedException {
    RunView run = runs.getRun(id);
    while (!run.isFinal() && !run.isAbandoned()) {
      Thread.sleep(POLL_MILLIS);
      run = runs.getRun(id);
    }
    return run;
  }

  static OffsetDateTime parseTime(String option, String text, ZonedDateTime now) {
    try {
      if (text.startsWith("P")) {
        return now.plus(Duration.parse(text)).toOffsetDateTime();
      }
      return text.contains("T")
          ? OffsetDateTime.parse(text)
          : now.with(LocalTime.parse(text)).toOffsetDateTime();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          option
              + " is '"
              + text
              + "', expected a value like 15:00, PT10M or 2027-01-11T15:00+01:00",
          e);
    }
  }
}
