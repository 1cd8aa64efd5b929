package org.treeplan.cli.solve;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.epos.EposTables;
import org.treeplan.cli.grid.GridText;
import org.treeplan.node.dashboard.Pages;
import org.treeplan.node.hostapi.HostSelections;
import org.treeplan.node.http.CsvText;
import org.treeplan.node.http.Json;
import org.treeplan.node.storage.DurableFiles;

/** Writes the files of {@code --output}, each atomically. */
public final class ResultFiles {
  private static final String NODES_FILE = "nodes.csv";

  private ResultFiles() {}

  public static Map<String, String> formatFiles(
      SolveResult result, @Nullable Double unitlessScale, boolean hasGrid) throws IOException {
    StringBuilder total = new StringBuilder("slot,watts\n");
    long[] totalWatts = result.getFinalRound().totalWatts();
    for (int slot = 0; slot < totalWatts.length; slot++) {
      CsvText.FORMAT.printRecord(total, slot, totalWatts[slot]);
    }
    StringBuilder selections = new StringBuilder("agent_id,plan_index\n");
    for (HostSelections.AgentEntry selection : result.selections()) {
      CsvText.FORMAT.printRecord(
          selections, CsvText.escapeText(selection.agentId()), selection.planIndex());
    }
    Long boundWatts = result.getFinalRound().lowerBoundWatts();
    String provenExcess =
        boundWatts == null
            ? null
            : ResultSummary.formatExcess(
                result.getFinalRound().peakWatts(), boundWatts, unitlessScale);
    Map<String, String> files =
        new HashMap<>(
            Map.of(
                "total.csv", total.toString(),
                "selections.csv", selections.toString(),
                "rounds.jsonl",
                    result.rounds().stream()
                        .map(round -> Json.format(round) + "\n")
                        .collect(Collectors.joining()),
                "report.html",
                    Pages.renderReport(
                        result.run(),
                        result.rounds(),
                        new Pages.ReportOptions(unitlessScale, provenExcess, result.baseline()))));
    if (hasGrid) {
      files.put(NODES_FILE, GridText.formatTotalsCsv(result.getFinalRound()));
    }
    return files;
  }

  public static void writeFiles(Path directory, Map<String, String> contentByName)
      throws IOException {
    // An interrupted write must not leave files of two different runs side by side.
    Files.deleteIfExists(directory.resolve(NODES_FILE));
    for (String name :
        Stream.concat(contentByName.keySet().stream(), EposTables.FILE_NAMES.stream()).toList()) {
      Files.deleteIfExists(directory.resolve(name));
    }
    for (var file : contentByName.entrySet()) {
      DurableFiles.writeAtomically(
          directory.resolve(file.getKey()), file.getValue().getBytes(StandardCharsets.UTF_8));
    }
  }
}
