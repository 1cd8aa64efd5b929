package org.treeplan.cli.client;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.treeplan.node.ledgerapi.BaselineView;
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

  /** Returns the runs for {@code date}, newest first, without replaced rolling amendments. */
  public List<RunView> listRuns(LocalDate date) throws IOException, InterruptedException {
    return api.sendJson("GET", "/v1/runs?rolling=current&date=" + date, null, RunView.Listing.class)
        .runs();
  }

  public List<RunView> listCurrentRuns() throws IOException, InterruptedException {
    return api.sendJson("GET", "/v1/current-runs", null, RunView.Listing.class).runs();
  }

  /** Returns the newest run that is not cancelled. */
  public Optional<RunView> findNewestRun() throws IOException, InterruptedException {
    for (int limit = 1; ; limit *= 2) {
      List<RunView> runs =
          api.sendJson("GET", "/v1/runs?limit=" + limit, null, RunView.Listing.class).runs();
      Optional<RunView> newest = runs.stream().filter(run -> !run.isCancelled()).findFirst();
      if (newest.isPresent() || runs.size() < limit) {
        return newest;
      }
    }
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

  /** Returns the homes that match the query {@code parameters} of the route. */
  public String getAgentCsv(String id, Map<String, String> parameters)
      throws IOException, InterruptedException {
    String query =
        parameters.entrySet().stream()
            .map(entry -> entry.getKey() + "=" + ApiClient.encodeSegment(entry.getValue()))
            .collect(Collectors.joining("&", "?", ""));
    return new String(
        api.sendRequest("GET", getRunPath(id) + "/agents.csv" + query, null),
        StandardCharsets.UTF_8);
  }

  public BaselineView getBaseline(String id) throws IOException, InterruptedException {
    return api.sendJson("GET", getRunPath(id) + "/baseline", null, BaselineView.class);
  }

  public SavingsView getSavings(LocalDate from, LocalDate to)
      throws IOException, InterruptedException {
    return api.sendJson("GET", "/v1/savings?from=" + from + "&to=" + to, null, SavingsView.class);
  }

  private static String getRunPath(String id) {
    return "/v1/runs/" + ApiClient.encodeSegment(id);
  }
}
