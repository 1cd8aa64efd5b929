package org.treeplan.cli.command;

import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.cli.client.RunClient;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.ledgerapi.DailySchedule;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RunView;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "run",
    description = "Open a run for one delivery day, or amend its result, and print the id.",
    footer =
        "%nTIME is a time today in the ledger's time zone (15:00), a duration from now (PT10M),%nor an instant with an offset (2027-01-11T15:00+01:00).")
public final class RunCommand implements Callable<Integer> {
  private static final long POLL_MILLIS = 500;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(names = "--date", paramLabel = "DATE", description = "Delivery day (default: tomorrow).")
  private @Nullable LocalDate date;

  @Option(
      names = "--cutoff",
      paramLabel = "TIME",
      required = true,
      description = "The run is final by this time.")
  private String cutoff = "";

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

  @Mixin private RunSettingsOptions settings = new RunSettingsOptions();
  @Mixin private ClientOptions client = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ApiClient api = client.createClient();
    DailySchedule.View calendar = ScheduleCommand.sendRequest(api, "GET", null);
    ZonedDateTime now = ZonedDateTime.now(calendar.timeZone());
    OpenRunBody body = new OpenRunBody();
    body.date = date == null ? now.toLocalDate().plusDays(1) : date;
    body.cutoff = parseTime("--cutoff", cutoff, now);
    body.startAt = startAt == null ? null : parseTime("--start-at", startAt, now);
    body.gateClosure = gateClosure == null ? null : parseTime("--gate-closure", gateClosure, now);
    body.finalize = finalization;
    body.fresh = fresh;
    body.noLimits = liftsLimits;
    body.leadMinutes = leadMinutes;
    DeliveryDay day = calendar.createDay(body.date);
    settings.applyTo(body, null, new CurveAligner.ForDay(day));

    RunClient runs = new RunClient(api);
    String id = runs.openRun(body);
    spec.commandLine().getOut().println(id);
    if (waitsUntilFinal) {
      RunView run = runs.getRun(id);
      while (!run.isFinal()) {
        if (run.isAbandoned()) {
          throw new IllegalStateException(StatusPrinter.describeAbandonedRun(run));
        }
        Thread.sleep(POLL_MILLIS);
        run = runs.getRun(id);
      }
      new RunPrinter(new StatusPrinter(spec.commandLine().getOut())).printRun(run);
      return RunExitCode.computeExitCode(run);
    }
    return ExitCode.OK;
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
