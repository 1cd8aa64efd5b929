package org.treeplan.node.dashboard;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.http.Json;
import org.treeplan.node.http.Resources;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;

/**
 * Renders the operator's dashboard, the offline report and the household's page. Each is one
 * self-contained HTML file.
 */
public final class Pages {
  private static final String DIRECTORY = "/org/treeplan/node/dashboard/";
  private static final String UPLOT = "/META-INF/resources/webjars/uplot/1.6.30/dist/uPlot";
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{\\{(\\w+)}}");

  /** A report omits these: its date is nominal, and its cluster no longer exists. */
  private static final List<String> LIVE_RUN_FIELDS =
      List.of(
          "id",
          "date",
          "day_start",
          "time_zone",
          "start_at",
          "cutoff",
          "started_at",
          "finalized_at",
          "gate_closure",
          "warnings");

  /**
   * What a report shows beyond the run.
   *
   * @param unitlessScale the factor that made integers of unitless data; null for power
   * @param provenExcess the peak's distance from the bound as {@code solve} prints it, if any
   * @param baseline what the result is compared with
   */
  public record ReportOptions(
      @Nullable Double unitlessScale, @Nullable String provenExcess, Baseline baseline) {}

  /** The total and the global cost of the default plans. */
  public record Baseline(long[] totalWatts, double globalCost) {
    public static Baseline of(RoundView round) {
      return new Baseline(round.totalWatts(), round.globalCost());
    }
  }

  private Pages() {}

  /** Returns the dashboard, which holds no data: its script polls the ledger's API. */
  public static String renderDashboard() {
    return renderPage(
        "dashboard",
        List.of(
            "session.js",
            "grid.js",
            "run.js",
            "panels.js",
            "homes.js",
            "savings.js",
            "delivery.js",
            "dashboard.js"),
        Map.of());
  }

  /** Returns the household's page, which holds no data: its script polls the host's API. */
  public static String renderHousehold() {
    return renderPage(
        "household",
        List.of(
            "session.js",
            "progress.js",
            "plan-text.js",
            "day.js",
            "devices.js",
            "device-form.js",
            "meter.js",
            "privacy.js",
            "household.js"),
        Map.of());
  }

  public static void sendPage(Context context, String page) {
    context.header("X-Frame-Options", "DENY").contentType("text/html; charset=utf-8").result(page);
  }

  /** Returns {@code report.html} for the committed {@code rounds} of {@code run}, oldest first. */
  public static String renderReport(RunView run, List<RoundView> rounds, ReportOptions options) {
    return renderPage(
        "report",
        List.of("grid.js", "run.js", "report.js"),
        Map.of(
            "run", Json.MAPPER.<ObjectNode>valueToTree(run).remove(LIVE_RUN_FIELDS),
            "rounds",
                rounds.stream()
                    .map(round -> Json.MAPPER.<ObjectNode>valueToTree(round).remove(List.of("run")))
                    .toList(),
            "options", options));
  }

  private static String renderPage(String name, List<String> scriptNames, Object data) {
    String script =
        String.join(
                "\n",
                Resources.readText(UPLOT + ".iife.min.js"),
                readAsset("format.js"),
                readAsset("charts.js"),
                scriptNames.stream().map(Pages::readAsset).collect(Collectors.joining("\n")))
            // Browsers hash a script after they have normalized its line endings.
            .replace("\r\n", "\n");
    return fillTemplate(
        "page.html",
        Map.of(
            "style", Resources.readText(UPLOT + ".min.css") + readAsset("style.css"),
            "body", fillTemplate(name + ".html", Map.of("run", readAsset("run.html"))),
            // An escaped '<' cannot close the script element that holds the data.
            "data", Json.format(data).replace("<", "\\u003c"),
            "script", script,
            "script_hash", hashScript(script)));
  }

  private static String fillTemplate(String name, Map<String, String> values) {
    return PLACEHOLDER
        .matcher(readAsset(name))
        .replaceAll(
            match -> Matcher.quoteReplacement(Objects.requireNonNull(values.get(match.group(1)))));
  }

  private static String readAsset(String name) {
    return Resources.readText(DIRECTORY + name);
  }

  private static String hashScript(String script) {
    try {
      return Base64.getEncoder()
          .encodeToString(
              MessageDigest.getInstance("SHA-256").digest(script.getBytes(StandardCharsets.UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
