package org.treeplan.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.cli.local.PlanOrigin;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.PlanFiles;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.protocol.member.AgentIdentity;

class PlanFileImporterTest {
  private static final String DATE = "2027-01-12";
  private static final AgentConfig AGENT =
      new AgentConfig("home", 1, new byte[AgentIdentity.SECRET_BYTES], "token", 100_000, 2, false);

  @TempDir private Path planDirectory;
  @TempDir private Path storeDirectory;

  @ParameterizedTest
  @CsvSource({
    "3900,96,power_limit_watts",
    "-101,96,power_limit_watts",
    "1,24,96 slots",
    "1,95,96 slots",
    "'0,35',96,commas are ambiguous"
  })
  void refusesAFileThatARunCannotCount(String value, int slotCount, String cause)
      throws IOException {
    var store = new PlanStore(storeDirectory);
    assertThatThrownBy(() -> importFile(store, formatPlan(value, slotCount)))
        .hasMessageContaining(cause);
    assertThat(store.getVersions(1, DATE)).isEmpty();
  }

  @Test
  void appliesAnEarlierOptOut() throws IOException {
    new PlanStore(storeDirectory).storeOptOut(1, DATE, true);
    importFile(new PlanStore(storeDirectory), formatPlan("1", 96) + formatPlan("2", 96));

    var store = new PlanStore(storeDirectory);
    assertThat(store.hasPersistentOptOut(1, DATE)).isTrue();
    assertThat(store.findCurrent(1, DATE).orElseThrow().isOptedOut()).isTrue();
  }

  private static String formatPlan(String value, int slotCount) {
    return "0:" + String.join(",", Collections.nCopies(slotCount, value)) + "\n";
  }

  private void importFile(PlanStore store, String text) throws IOException {
    Files.writeString(PlanFiles.getFile(planDirectory, AGENT.id()), text);
    new PlanFileImporter(
            PlanOrigin.ofFiles(planDirectory, 1000), List.of(LocalDate.parse(DATE)), date -> 96)
        .importPlans(List.of(AGENT), store);
  }
}
