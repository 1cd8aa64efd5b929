package org.treeplan.node.ledgerapi;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** Turns the body of {@code POST /v1/runs} into the request for the ledger's {@code state}. */
record RequestFactory(LedgerState state, ClusterConfig cluster, Instant now) {
  RunRequest createRequest(OpenRunBody body, long nonce, String openedBy) {
    boolean isRolling = Boolean.TRUE.equals(body.rolling);
    RunRequest request =
        RunRequests.createRequest(
            state,
            completeBody(body),
            nonce,
            cluster,
            now,
            RunTerms.create(selectCondition(body), openedBy, isRolling),
            Caps.Lifted.findIn(body));
    Reason.CONFLICT.require(
        (body.reduce == null && !isRolling) || state.isAmendment(request),
        "%s needs a result to amend, but %s has none or the run is fresh",
        isRolling ? "rolling" : "reduce",
        request.date());
    return body.reduce == null
        ? request
        : new Reductions(state, state.listResults(List.of(request.date())).get(0), request)
            .applyReduction(body.reduce);
  }

  private static RunTerms.Condition selectCondition(OpenRunBody body) {
    if (Boolean.TRUE.equals(body.dryRun)) {
      return RunTerms.Condition.NEVER;
    }
    return Boolean.TRUE.equals(body.onlyIfMet)
        ? RunTerms.Condition.LIMITS_MET
        : RunTerms.Condition.ALWAYS;
  }

  /**
   * The fields of {@code body} override the inputs that are stored for its date, and those the
   * schedule. An amendment defaults to the settings of the result that it amends.
   */
  private OpenRunBody completeBody(OpenRunBody body) {
    OpenRunBody completed = Json.MAPPER.convertValue(body, OpenRunBody.class);
    Optional<RunRequest> base = RunRequests.findAmendedRequest(state, body, cluster, now);
    Optional<RunRequest> abandoned = RunRequests.findAbandonedRequest(state, body, cluster, now);
    if (base.isPresent()) {
      completed.inheritSettings(base.get());
    } else if (body.date != null && abandoned.isPresent()) {
      // The abandoned run may have replaced inputs that an earlier run has used.
      for (DailyInputs part : StoredSettings.getInputs(state, body.date).splitInputs()) {
        if (RunRequests.areInputsUnused(state, body.date, part, now)) {
          completed.applyDefaults(part);
        }
      }
      completed.setImpliedCost();
      completed.inheritSettings(abandoned.get());
    } else if (body.date != null) {
      completed.applyDefaults(StoredSettings.getInputs(state, body.date));
      Optional<DailySchedule> schedule = StoredSettings.findSchedule(state);
      if (schedule.isPresent()) {
        completed = RunRequests.applySchedule(completed, schedule.get(), cluster, now);
      }
    }
    if (Boolean.TRUE.equals(body.noLimits)) {
      completed.lowerLimitWatts = body.lowerLimitWatts;
      completed.upperLimitWatts = body.upperLimitWatts;
    }
    if (Boolean.TRUE.equals(body.dryRun) || Boolean.TRUE.equals(body.rolling)) {
      completed.finalize = OpenRunBody.Finalization.CONVERGED;
    }
    return completed;
  }
}
