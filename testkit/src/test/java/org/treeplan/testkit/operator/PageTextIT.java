package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.node.dashboard.Pages;

/** Calls the pages' scripts in a browser, with responses that take long to produce in a cluster. */
class PageTextIT {
  @AutoClose private final TestBrowser browser = new TestBrowser();
  @TempDir Path directory;

  @Test
  void aNodeShowsTheLimitThatItExceeds() throws IOException {
    openPage(Pages.renderDashboard());
    String row =
        """
        (() => {
          const node = { node_id: "t1", parent_id: null, home_count: 9, import_limit_watts: 150000,
            export_limit_watts: 50000, exceeded: true, violations: [{ shortfall_watts: %d, limit_watts: 53000 }] };
          const total = { nodes: [{ node_id: "t1", total_watts: [87000], lookahead_watts: [] }] };
          const [listed] = listNodeRows({ nodes: [node], frozen_slot_count: 0 }, total, total);
          return createNodeRow(listed, false, { formatPower }).children[2].textContent;
        })()""";

    assertThat(evaluateText(row.formatted(34_000))).isEqualTo("53 kW");
    assertThat(evaluateText(row.formatted(-34_000))).isEqualTo("53 kW export");
  }

  @Test
  void metLimitsNameTheHomesThatHaveRevisedSince() throws IOException {
    openPage(Pages.renderDashboard());

    assertThat(
            evaluateText(
                """
                describeLimits({ limit_violations: [], lower_limit_watts: [], upper_limit_watts: [5],
                  frozen_slot_count: 0, offset_count: 2, revised_count: 20 }, { formatPower }).join()"""))
        .contains("Limits met", "22 homes waiting");
  }

  @Test
  void aDiscardedRunReplacesNoLimitsAndFetchesNoHomes() throws IOException {
    openPage(Pages.renderDashboard());
    browser.page.evaluate(
        """
        session.overview = { run: { id: "d-2", amends: "d-1", state: "discarded", lifted_limit_slots: [3] } }""");

    assertThat(
            evaluateText(
                "listAmendmentNotes(session.overview.run, { formatSlot: String, formatPower }).join()"))
        .isEmpty();
    assertThat(evaluateText("refreshHomes().then(() => getElement('home-note').textContent)"))
        .isEqualTo("A discarded run has counted no home.");
  }

  @Test
  void aNodeThatTheCredentialMayNotReadSaysSo() throws IOException {
    openPage(Pages.renderDashboard());
    browser.page.evaluate("session.overview = { rounds: [{ nodes: [{ node_id: 'large' }] }] }");

    assertThat(evaluateText("describeMissingDelivery(undefined, 'small')"))
        .contains("may not read");
    assertThat(evaluateText("describeMissingDelivery(undefined, 'large')")).contains("No final");
  }

  @Test
  void aChargeThatHasBegunShowsOnlyItsEnd() throws IOException {
    openPage(Pages.renderHousehold());

    assertThat(
            evaluateText(
                """
                listDevicePeriods({ description: { type: "ev" }, planned_dispatches: [
                  { start: "2027-01-11T22:00Z", end: "2027-01-12T03:00Z", watts: 3700 }] },
                  { time: "2027-01-12T01:00Z", time_zone: "UTC" }).join()"""))
        .isEqualTo("Runs until today at 03:00, at 3.7 kW");
  }

  private void openPage(String html) throws IOException {
    browser.page.navigate(
        Files.writeString(directory.resolve("page.html"), html).toUri().toString());
  }

  private String evaluateText(String expression) {
    return browser.page.evaluate(expression).toString().replace('\u00a0', ' ');
  }
}
