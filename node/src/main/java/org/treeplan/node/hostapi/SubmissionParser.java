package org.treeplan.node.hostapi;

import io.javalin.http.Context;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.node.plans.CsvOptions;
import org.treeplan.node.plans.CsvPlans;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.JsonPlans;
import org.treeplan.node.plans.Submission;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** Reads the plans of a request, as JSON or CSV. */
final class SubmissionParser {
  private static final List<String> PARAMETERS = List.of("next_run", "elapsed", "overlap", "night");
  private static final List<String> CSV_PARAMETERS =
      Stream.concat(CsvOptions.PARAMETER_NAMES.stream(), PARAMETERS.stream()).toList();

  private final HostQueries host;

  SubmissionParser(HostQueries host) {
    this.host = host;
  }

  static boolean isCsv(Context context) {
    return String.valueOf(context.contentType()).toLowerCase(Locale.ROOT).startsWith("text/csv");
  }

  /** Returns the power of one plan that none of its setpoints controls. */
  int[] parseForecast(Context context, byte[] body, DeliveryDay day, int maxWatts) {
    QueryParameters.requireKnownNames(
        context, isCsv(context) ? CsvOptions.PARAMETER_NAMES : List.of());
    Submission parsed = parseSubmission(context, body, FollowedPlan.createEmpty(day), maxWatts);
    int curveCount = parsed.plans().getPlanCount();
    Reason.INVALID.require(curveCount == 1, "the forecast has %s curves, expected 1", curveCount);
    if (isCsv(context)) {
      CsvPlans.requireNetLoad(body, CsvOptions.parse(context::queryParam));
    }
    return parsed
        .getCurve(0, day.slotSeconds())
        .subtractLoads()
        .computeSlotMeans(day.slotSeconds());
  }

  /** Synchronized to bound memory: a parse tree is many times larger than its {@code body}. */
  synchronized Submission parseSubmission(
      Context context, byte[] body, FollowedPlan followed, int maxWatts) {
    Horizon horizon = host.getHorizon(followed.day());
    if (!isCsv(context)) {
      QueryParameters.requireKnownNames(context, PARAMETERS);
      return new JsonPlans(horizon, followed, maxWatts).parseSubmission(body);
    }
    QueryParameters.requireKnownNames(context, CSV_PARAMETERS);
    var options = CsvOptions.parse(context::queryParam);
    return new CsvPlans(horizon, followed, maxWatts, options).parseSubmission(body);
  }
}
