package org.treeplan.cli.client;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.node.ledgerapi.SavingsView;

/** Typed calls of the ledger's run routes. */
public final class RunClient {
  private final ApiClient api;

  public RunClient(ApiClient api) {
    this.api = api;
  }

  /** Returns the id of the new run. */
  public String openRun(OpenRunBody body) throws IOException, InterruptedException {
    return api.sendJson("POST", "/v1/runs", body, OpenRunBody.Opened.class).id();
  }

  public RunView getRun(String id) throws IOException, InterruptedException {
    return api.sendJson("GET", getRunPath(id), null, RunView.class);
  }

  /** Returns the runs for the delivery day {@code date}, newest first. */
  public List<RunView> listRuns(LocalDate date) throws IOException, InterruptedException {
    return api.sendJson("GET", "/v1/runs?date=" + date, null, RunView.Listing.class).runs();
  }

  public Optional<RunView> findNewestRun() throws IOException, InterruptedException {
    return api.sendJson("GET", "/v1/runs?limit=1", null, RunView.Listing.class).runs().stream()
        .findFirst();
  }

  public RoundView getLatestRound(String id) throws IOException, InterruptedException {
    return api.sendJson("GET", getRunPath(id) + "/rounds/latest", null, RoundView.class);
  }

  /** Returns every committed round, oldest first. */
  public List<RoundView> listRounds(String id) throws IOException, InterruptedException {
    return api.sendJson("GET", getRunPath(id) + "/rounds", null, RoundView.Listing.class).rounds();
  }

  public RoundView getRound(String id, int number) throws IOException, InterruptedException {
    return api.sendJson("GET", getRunPath(id) + "/rounds/" + number, null, RoundView.class);
  }

  /** Returns the homes with one of the comma-separated {@code statuses}, or with any if null. */
  public String getAgentCsv(String id, @Nullable String statuses, int minMissedDays)
      throws IOException, InterruptedException {
    String query =
        "?missed_days="
            + minMissedDays
            + (statuses == null ? "" : "&status=" + ApiClient.encodeSegment(statuses));
    return new String(
        api.sendRequest("GET", getRunPath(id) + "/agents.csv" + query, null),
        StandardCharsets.UTF_8);
  }

  public SavingsView getSavings(LocalDate from, LocalDate to)
      throws IOException, InterruptedException {
    return api.sendJson("GET", "/v1/savings?from=" + from + "&to=" + to, null, SavingsView.class);
  }

  private static String getRunPath(String id) {
    return "/v1/runs/" + ApiClient.encodeSegment(id);
  }
}
