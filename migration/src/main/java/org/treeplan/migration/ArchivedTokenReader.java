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
            new AgentIdentity(archived.getAgent(), archived.getSecret(), PlanSet.MAX_WATTS),
            versions,
            archived.run(),
            restored.request());
    Selection selection =
        RecordMapper.mapRecord(
            reader.resolve(restored.token(), archived.profile(), restored.earlierTokens()),
            Selection.class);
    if (selection.kind() != Selection.Kind.UNRESOLVED) {
      return versions.isEmpty() ? selection : preferSubmission(selection, versions.get(0));
    }
    return archived.backups().stream()
        .map(backup -> RecordMapper.mapRecord(reader.decryptBackup(backup), Selection.class))
        .filter(backup -> backup.kind() != Selection.Kind.UNRESOLVED)
        .findFirst()
        .orElse(selection);
  }

  /** An opt-out used to remove candidates from {@code latest}, which is no earlier submission. */
  private static Selection preferSubmission(Selection selection, PlanSet latest) {
    return selection
        .plans()
        .filter(plans -> plans.getPlanCount() <= 2 && plans.getPlanCount() < latest.getPlanCount())
        .flatMap(plans -> findIndex(latest, plans.getWatts(selection.planIndex())))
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

  private static Optional<Integer> findIndex(PlanSet plans, int[] watts) {
    return IntStream.range(0, plans.getPlanCount())
        .filter(index -> Arrays.equals(plans.getWatts(index), watts))
        .boxed()
        .findFirst();
  }
}
