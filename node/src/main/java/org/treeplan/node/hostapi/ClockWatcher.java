package org.treeplan.node.hostapi;

import java.time.ZoneOffset;
import java.util.List;
import java.util.OptionalLong;
import org.treeplan.node.config.AgentConfig;

/**
 * Protects instructions from a wrong local clock. It stores the ledger's time once per slot, and
 * corrects the requests of a host that had not learned that time. Not thread-safe.
 */
final class ClockWatcher {
  private final PlanEditor editor;
  private final List<AgentConfig> agents;
  private boolean hasLedgerTime;
  private boolean hasCorrectedPlans;
  private long storedSlot = -1;

  ClockWatcher(PlanEditor editor, List<AgentConfig> agents) {
    this.editor = editor;
    this.agents = agents;
  }

  void checkTime() {
    HomeSchedule schedule = editor.schedule();
    OptionalLong ledgerMillis = schedule.host().getLedgerTimeMillis();
    boolean isFirstLedgerTime = ledgerMillis.isPresent() && !hasLedgerTime;
    hasLedgerTime = ledgerMillis.isPresent();
    long slot =
        schedule
                .getNow()
                .atZone(schedule.cluster().timeZone())
                .toLocalDateTime()
                .toEpochSecond(ZoneOffset.UTC)
            / schedule.cluster().slotSeconds();
    if (slot != storedSlot || isFirstLedgerTime) {
      storedSlot = slot;
      schedule.rounds().getClock().storeTime(ledgerMillis);
      hasCorrectedPlans = hasCorrectedPlans || (hasLedgerTime && editor.releaseFutureSlots(agents));
    }
  }
}
