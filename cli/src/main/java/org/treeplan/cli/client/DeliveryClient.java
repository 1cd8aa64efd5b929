package org.treeplan.cli.client;

import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.ledgerapi.DeliveryRunView;
import org.treeplan.node.ledgerapi.DeliveryView;

/** Typed calls of the ledger's delivery routes. */
public record DeliveryClient(ApiClient api) {
  private static final long POLL_MILLIS = 100;

  /** Returns the days that have a result, with a total for {@code nodeId} unless that is null. */
  public List<DeliveryView> listDays(LocalDate from, LocalDate to, @Nullable String nodeId)
      throws IOException, InterruptedException {
    String node = nodeId == null ? "" : "&node=" + ApiClient.encodeSegment(nodeId);
    String path = "/v1/delivery?from=" + from + "&to=" + to + node;
    return api.sendJson("GET", path, null, DeliveryView.Listing.class).days();
  }

  public List<String> listUnmeteredHomes(LocalDate date) throws IOException, InterruptedException {
    String path = "/v1/delivery/" + date + "/unmetered-homes";
    return api.sendJson("GET", path, null, DeliveryView.UnmeteredHomes.class).agentIds();
  }

  /** Opens a delivery run, and passes its status to {@code onPolled} until it has ended. */
  public void collectReadings(LocalDate date, Consumer<DeliveryRunView> onPolled)
      throws IOException, InterruptedException {
    String path = "/v1/delivery/" + date + "/runs";
    DeliveryRunView run = api.sendJson("POST", path, Map.of(), DeliveryRunView.class);
    DeliveryRunView opened = run;
    while (run.isCollecting()) {
      onPolled.accept(run);
      Thread.sleep(POLL_MILLIS);
      run =
          api.sendJson("GET", path, null, DeliveryRunView.Listing.class).runs().stream()
              .filter(listed -> listed.id().equals(opened.id()))
              .findAny()
              .orElse(null);
      if (run == null || !(run.isCollecting() || run.isFinal())) {
        throw new IllegalStateException(
            "a restore of the ledger has ended run "
                + opened.id()
                + "; collect the readings again");
      }
    }
  }
}
