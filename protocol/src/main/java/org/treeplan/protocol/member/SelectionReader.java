package org.treeplan.protocol.member;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;

/** Resolves one agent's committed tokens of one run. Not thread-safe. */
public final class SelectionReader {
  private final int agent;
  private final SelectionKey key;
  private final PlanSource source;
  private final RunRequest request;
  private Optional<PlanSet> plans = Optional.empty();
  private long digest;
  private @Nullable Selection backup;

  public SelectionReader(AgentIdentity identity, PlanSource source, long run, RunRequest request) {
    this.agent = identity.getNumber();
    this.key = new SelectionKey(identity, run, request.getAncestors());
    this.source = source;
    this.request = request;
  }

  public Selection resolve(Token token, long dailyWattHours) {
    return resolve(token, dailyWattHours, new int[0]);
  }

  public Selection resolve(Token token, long dailyWattHours, int[] fallbackWatts) {
    if (!token.isJoined()) {
      return new Selection(
          agent,
          Selection.Kind.STANDARD_PROFILE,
          -1,
          request.computeProfile(dailyWattHours, fallbackWatts),
          Optional.empty());
    }
    List<PlanSet> versions = source.getVersions(agent, request.date());
    plans =
        plans
            .filter(known -> digest == token.digest() && versions.contains(known))
            .or(() -> key.findPlans(versions, token));
    digest = token.digest();
    if (plans.isEmpty()) {
      return new Selection(agent, Selection.Kind.UNRESOLVED, -1, new int[0], plans);
    }
    int planIndex = key.decryptPlanIndex(token);
    return new Selection(
        agent,
        Selection.Kind.PLAN,
        planIndex,
        plans.get().getWatts(planIndex),
        plans,
        new HorizonPlans(plans.get(), request).getCountedWatts(planIndex));
  }

  /** Encrypts the agent's selection in the last round; never call it for another round. */
  public byte[] encryptBackup(Selection selection) {
    return key.encryptBackup(selection, computeMaxPlanSlotCount());
  }

  /** A plan with a calendar can go on until the end of the next day. */
  private int computeMaxPlanSlotCount() {
    if (request.lookahead().isEmpty()) {
      return request.getSlotCount();
    }
    DeliveryDay day = request.getHorizon().day();
    long nextDaySeconds = DeliveryDay.computeDaySeconds(day.date().plusDays(1), day.timeZone());
    return Horizon.ofSeconds(day, nextDaySeconds).getSlotCount();
  }

  /** An agent has only one backup per run, so the result is cached. */
  public Selection decryptBackup(byte[] ciphertext) {
    if (backup == null) {
      backup = key.decryptBackup(ciphertext, request.getSlotCount());
    }
    return backup;
  }
}
