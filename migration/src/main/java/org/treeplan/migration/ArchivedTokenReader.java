package org.treeplan.migration;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.migration.frozen.host.AgentIdentity;
import org.treeplan.migration.frozen.host.SelectionReader;
import org.treeplan.protocol.member.ArchivedToken;
import org.treeplan.protocol.member.Selection;

/** Resolves a token of a converted run by the rules of the release that wrote it. */
public final class ArchivedTokenReader {
  private ArchivedTokenReader() {}

  /** {@code versions} are the agent's plan sets, newest first. */
  public static Selection resolveToken(ArchivedToken archived, List<PlanSet> versions) {
    TokenArchive.Restored restored = TokenArchive.restoreToken(archived);
    var reader =
        new SelectionReader(
            new AgentIdentity(archived.getAgent(), archived.getSecret()),
            versions,
            archived.run(),
            restored.request());
    Selection selection =
        RecordMapper.mapRecord(
            reader.resolve(restored.token(), archived.profile(), restored.earlierTokens()),
            Selection.class);
    if (selection.kind() != Selection.Kind.UNRESOLVED) {
      return versions.isEmpty()
          ? selection
          : preferSubmission(selection, versions.get(0), restored.request().getFrozenSlotCount());
    }
    return archived.backups().stream()
        .map(backup -> RecordMapper.mapRecord(reader.decryptBackup(backup), Selection.class))
        .filter(backup -> backup.kind() != Selection.Kind.UNRESOLVED)
        .findFirst()
        .orElse(selection);
  }

  /**
   * Names the plan in {@code latest} if its set was only derived from that. An opt-out has removed
   * all but one or two candidates, and plan store format 4 has stored a copy with other values in
   * the frozen slots.
   */
  private static Selection preferSubmission(Selection selection, PlanSet latest, int firstSlot) {
    return selection
        .plans()
        .filter(plans -> !plans.hasSameContent(latest))
        .filter(plans -> plans.getPlanCount() <= 2 || plans.getPlanCount() == latest.getPlanCount())
        .filter(
            plans ->
                IntStream.range(0, plans.getPlanCount())
                    .allMatch(index -> findIndex(latest, plans, index, firstSlot).isPresent()))
        .flatMap(plans -> findIndex(latest, plans, selection.planIndex(), firstSlot))
        .map(
            index ->
                new Selection(
                    selection.agent(),
                    selection.kind(),
                    index,
                    selection.watts(),
                    Optional.of(latest),
                    selection.countedWatts()))
        .orElse(selection);
  }

  /**
   * Finds the candidate {@code index} of {@code plans} in {@code latest}, preferably at that index.
   */
  private static Optional<Integer> findIndex(
      PlanSet latest, PlanSet plans, int index, int firstSlot) {
    return IntStream.concat(IntStream.of(index), IntStream.range(0, latest.getPlanCount()))
        .filter(
            other ->
                other < latest.getPlanCount()
                    && latest.getLocalCost(other) == plans.getLocalCost(index))
        .filter(
            other ->
                Arrays.equals(
                    latest.getWatts(other),
                    firstSlot,
                    latest.getSlotCount(),
                    plans.getWatts(index),
                    firstSlot,
                    plans.getSlotCount()))
        .boxed()
        .findFirst();
  }
}
