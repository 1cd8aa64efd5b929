package org.treeplan.migration;

import static org.treeplan.migration.RecordMapper.mapRecord;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.treeplan.migration.frozen.format7.Amendment;
import org.treeplan.migration.frozen.format7.AttendanceCounts;
import org.treeplan.migration.frozen.format7.AttendanceTable;
import org.treeplan.migration.frozen.format7.Certificate;
import org.treeplan.migration.frozen.format7.Command;
import org.treeplan.migration.frozen.format7.Conversion;
import org.treeplan.migration.frozen.format7.LedgerImport;
import org.treeplan.migration.frozen.format7.LimitProof;
import org.treeplan.migration.frozen.format7.NodeCoverage;
import org.treeplan.migration.frozen.format7.Roster;
import org.treeplan.migration.frozen.format7.Round;
import org.treeplan.migration.frozen.format7.RunArchive;
import org.treeplan.migration.frozen.format7.RunGrid;
import org.treeplan.migration.frozen.format7.RunRequest;
import org.treeplan.migration.frozen.format7.RunSpec;
import org.treeplan.migration.frozen.format7.RunState;
import org.treeplan.migration.frozen.format7.RunTerms;
import org.treeplan.migration.frozen.format7.StopReport;
import org.treeplan.migration.frozen.format7.TokenTable;
import org.treeplan.migration.frozen.format7.TreeHealth;
import org.treeplan.migration.frozen.format7.ZoneTotals;
import org.treeplan.migration.frozen.ledger.StoredRun;
import org.treeplan.migration.frozen.run.RunPhase;
import org.treeplan.migration.frozen.run.RunStatus;

/** Converts a run of ledger format 3 to 6 that is final, abandoned or without a round. */
final class RunConverter {
  private final StoredRun stored;
  private final RunStatus status;

  private RunConverter(StoredRun stored) {
    this.stored = stored;
    status = stored.getStatus();
  }

  static LedgerImport.Run convertRun(StoredRun stored, long nowMillis) {
    return new RunConverter(stored).createRun(nowMillis);
  }

  /** The gate of {@code request} is at its start. */
  static RunRequest convertRequest(org.treeplan.migration.frozen.run.RunRequest request) {
    return convertRequest(request, request.startAtMillis());
  }

  private static RunRequest convertRequest(
      org.treeplan.migration.frozen.run.RunRequest request, long gateClosureMillis) {
    Optional<Amendment> amendment =
        request
            .amendment()
            .filter(unused -> !request.dropsShifts())
            .map(
                unused ->
                    request
                        .findBase()
                        .map(base -> new Amendment(base.run(), request.getFirstRun(0)))
                        .orElse(Amendment.REQUESTED));
    return mapRecord(
        request,
        RunRequest.class,
        Map.of(
            "amendment",
            amendment,
            "gateClosureMillis",
            gateClosureMillis,
            "gateFollowsStart",
            false,
            "terms",
            RunTerms.DEFAULT,
            "freezesLookahead",
            request.amendment().filter(old -> old.freezesNextDay()).isPresent()));
  }

  private LedgerImport.Run createRun(long nowMillis) {
    List<Round> rounds = stored.listRounds().stream().map(this::convertRound).toList();
    var archive = new TokenArchive(stored.getSpec().roster().getAgentCount());
    var history = new LedgerImport.TokenHistory();
    stored.replayTokens(
        (tokens, round) ->
            history.addRound(mapRecord(archive.addRound(round, tokens), TokenTable.class)));
    return new LedgerImport.Run(
        convertSpec(nowMillis),
        RunState.valueOf(status.phase().name()),
        rounds,
        history,
        status.epoch(),
        stored.getHomeSeedShare(),
        status.startedAtMillis(),
        status.finalizedAtMillis(),
        convertAttendance(),
        stored.isCancelled(),
        status.phase() == RunPhase.JOINING && stored.isDateUnopened(),
        status.phase() == RunPhase.JOINING
            ? Optional.empty()
            : Optional.of(createConversion(archive)),
        stored
            .streamBackups()
            .map(
                block ->
                    block.stream()
                        .map(backup -> new Command.Backup(backup.agent(), backup.ciphertext()))
                        .toList()));
  }

  private Conversion createConversion(TokenArchive archive) {
    return new Conversion(
        status.request().includesLookahead()
            ? ZoneTotals.of(stored.sumLatestShifts())
            : ZoneTotals.NONE,
        !status.request().countsUnderPrices() && !stored.hasOnlyLongPlans(),
        stored.hasSelections()
            ? Optional.of(
                mapRecord(
                    archive.createArchive(status.request(), stored.listEarlierTokens()),
                    RunArchive.class))
            : Optional.empty());
  }

  private RunSpec convertSpec(long nowMillis) {
    var spec = stored.getSpec();
    var request = spec.request();
    long startMillis = Math.max(request.startAtMillis(), nowMillis);
    // The homes that are upgraded after the ledger need the time until the gate.
    long gateClosureMillis =
        status.phase() == RunPhase.JOINING && !request.finalizeWhenConverged()
            ? (startMillis + Math.max(startMillis, request.cutoffMillis())) / 2
            : request.startAtMillis();
    BitSet lookaheadZones = new BitSet();
    lookaheadZones.set(0, spec.getGrid().getZoneCount(), request.includesLookahead());
    return mapRecord(
        spec,
        RunSpec.class,
        Map.of(
            "request",
            convertRequest(request, gateClosureMillis),
            "runGrid",
            mapRecord(
                spec.runGrid(),
                RunGrid.class,
                Map.of(
                    "zoneMinMovers",
                    new int[0],
                    "ownZones",
                    Optional.empty(),
                    "coverage",
                    NodeCoverage.NONE)),
            "roster",
            mapRecord(
                spec.roster(), Roster.class, Map.of("agentCount", spec.roster().getAgentCount())),
            "windowStartMillis",
            spec.getWindowStartMillis(),
            "lookaheadZones",
            lookaheadZones));
  }

  /** The earlier releases did not store how many homes a bound or a proof took as waiting. */
  private Round convertRound(org.treeplan.migration.frozen.run.Round round) {
    Optional<Certificate> certificate =
        round
            .certificate()
            .map(bound -> mapRecord(bound, Certificate.class, Map.of("waitingCount", 0)));
    int coveredCount =
        certificate
            .map(Certificate::coveredAgentCount)
            .orElse(round.agentCount() - round.standardProfileCount());
    Map<String, Integer> counts = Map.of("coveredAgentCount", coveredCount, "waitingCount", 0);
    Optional<StopReport> stopReport =
        (round.isFinal() ? status.findStopReport() : round.stopReport())
            .map(
                report ->
                    mapRecord(
                        report,
                        StopReport.class,
                        Map.of(
                            "proofs",
                            report.proofs().stream()
                                .map(proof -> mapRecord(proof, LimitProof.class, counts))
                                .toList())));
    return mapRecord(
        round, Round.class, Map.of("certificate", certificate, "stopReport", stopReport));
  }

  private AttendanceTable convertAttendance() {
    var table = stored.getAttendance();
    Optional<TreeHealth> health =
        table
            .health()
            .map(
                report ->
                    mapRecord(
                        report,
                        TreeHealth.class,
                        Map.of(
                            "waitingCount",
                            status.waitingCount(),
                            "revertedCount",
                            0,
                            "hasOnlyLongPlans",
                            stored.hasOnlyLongPlans())));
    Optional<AttendanceCounts> counts =
        table
            .counts()
            .map(
                old ->
                    mapRecord(
                        old,
                        AttendanceCounts.class,
                        Map.of("zoneWaitingCounts", old.zoneOffsetCounts())));
    return mapRecord(table, AttendanceTable.class, Map.of("health", health, "counts", counts));
  }
}
