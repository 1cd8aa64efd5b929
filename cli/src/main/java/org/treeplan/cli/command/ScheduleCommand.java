package org.treeplan.cli.command;

import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.cli.client.RunClient;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.ledgerapi.DailySchedule;
import org.treeplan.node.ledgerapi.RunOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "schedule", description = "Let the ledger open a run for the next day, every day.")
public final class ScheduleCommand {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Command(
      name = "set",
      description =
          "Replace the schedule, or with only --amend-every change that. Times are in the ledger's time zone.")
  void setSchedule(
      @Option(
              names = "--open-at",
              paramLabel = "HH:MM",
              defaultValue = "12:00",
              description = "Homes can join from this time (default: ${DEFAULT-VALUE}).")
          LocalTime openAt,
      @Option(
              names = "--start-at",
              paramLabel = "HH:MM",
              defaultValue = "14:30",
              description =
                  "The default plans are counted at this time (default: ${DEFAULT-VALUE}).")
          LocalTime startAt,
      @Option(
              names = "--gate-closure",
              paramLabel = "HH:MM",
              description =
                  "Plans that arrive until this time are counted before the optimization (default: halfway from the start to the cutoff).")
          @Nullable LocalTime gateClosure,
      @Option(
              names = "--cutoff",
              paramLabel = "HH:MM",
              defaultValue = "15:00",
              description = "The run is final by this time (default: ${DEFAULT-VALUE}).")
          LocalTime cutoff,
      @Option(
              names = "--amend-every",
              paramLabel = "DURATION",
              description =
                  "This often, as in PT15M, amend the results of today and tomorrow if enough homes wait or a limit is exceeded (default: never).")
          @Nullable Duration amendEvery,
      @Mixin RunSettingsOptions settings,
      @Mixin ClientOptions client)
      throws IOException, InterruptedException {
    RunOptions options = new RunOptions();
    DailySchedule.View calendar = sendRequest(client.createClient(), "GET", null);
    DeliveryDay tomorrow = calendar.createDay(LocalDate.now(calendar.timeZone()).plusDays(1));
    settings.applyTo(options, null, curve -> curve.alignToWallClock(tomorrow));
    DailySchedule stored = calendar.schedule();
    DailySchedule schedule =
        stored != null && amendEvery != null && setsOnlyInterval()
            ? stored.withAmendEvery(amendEvery)
            : new DailySchedule(openAt, startAt, gateClosure, cutoff, options, amendEvery);
    DailySchedule.Occurrence next =
        Objects.requireNonNull(printResponse(client, "PUT", schedule).nextRun());
    new RunClient(client.createClient())
        .listRuns(next.date()).stream()
            .filter(run -> run.startedAt() != null)
            .findFirst()
            .ifPresent(
                run ->
                    new StatusPrinter(spec.commandLine().getOut())
                        .printRow(
                            "Note", "run " + run.id() + " has started and keeps its settings"));
  }

  private boolean setsOnlyInterval() {
    return spec.commandLine().getParseResult().subcommand().matchedOptions().stream()
        .allMatch(
            option -> Set.of("--amend-every", "--credentials").contains(option.longestName()));
  }

  @Command(name = "show", description = "Print the schedule and its next run.")
  void showSchedule(@Mixin ClientOptions client) throws IOException, InterruptedException {
    printResponse(client, "GET", null);
  }

  @Command(name = "clear", description = "Stop opening runs. An open run continues.")
  void clearSchedule(@Mixin ClientOptions client) throws IOException, InterruptedException {
    printResponse(client, "DELETE", null);
  }

  static DailySchedule.View sendRequest(ApiClient api, String method, @Nullable DailySchedule body)
      throws IOException, InterruptedException {
    return api.sendJson(method, "/v1/schedule", body, DailySchedule.View.class);
  }

  private DailySchedule.View printResponse(
      ClientOptions client, String method, @Nullable DailySchedule body)
      throws IOException, InterruptedException {
    DailySchedule.View view = sendRequest(client.createClient(), method, body);
    new StatusPrinter(spec.commandLine().getOut()).printSchedule(view);
    return view;
  }
}
