package org.treeplan.protocol.host;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.run.RunRequest;

/** The selections of a host's agents in one committed round, by ascending agent number. */
public record Selections(
    String runId,
    RunRequest request,
    int round,
    boolean isFinal,
    List<Selection> selections,
    long openedAtMillis) {
  public Optional<Selection> findSelection(int agent) {
    Selection key = Selection.createUnresolved(agent);
    int index =
        Collections.binarySearch(selections, key, Comparator.comparingInt(Selection::agent));
    return index < 0 ? Optional.empty() : Optional.of(selections.get(index));
  }
}
