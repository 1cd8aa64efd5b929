package org.treeplan.cli.local;

import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.enrollment.HostSpec;

/**
 * The parameters of a cluster on this machine.
 *
 * @param day the first of {@code dayCount} days for which the hosts store the plans
 * @param minMoversFloor the lowest {@code min_movers} that the agents accept
 * @param jvmOptions appended to the computed JVM options of every process
 */
public record ClusterSpec(
    PlanDirectory plans,
    DeliveryDay day,
    int dayCount,
    int hostCount,
    ProcessLayout layout,
    int replicaCount,
    int minMoversFloor,
    boolean enablesFaultInjection,
    List<String> jvmOptions) {
  /** Creates a cluster with one process per host, so that each host can be killed by itself. */
  public ClusterSpec(
      PlanDirectory plans,
      DeliveryDay day,
      int dayCount,
      int hostCount,
      int replicaCount,
      int minMoversFloor,
      boolean enablesFaultInjection,
      List<String> jvmOptions) {
    this(
        plans,
        day,
        dayCount,
        hostCount,
        new ProcessLayout(hostCount, 0, 0, replicaCount),
        replicaCount,
        minMoversFloor,
        enablesFaultInjection,
        jvmOptions);
  }

  /** Returns tomorrow in UTC, for plans that have no date. A run overrides the slot count. */
  public static DeliveryDay createNominalDay() {
    ZoneId timeZone = ZoneId.of("UTC");
    return new DeliveryDay(LocalDate.now(timeZone).plusDays(1), timeZone, 900);
  }

  public ClusterSpec withDayCount(int count) {
    return withDays(day.date(), count);
  }

  public ClusterSpec withDays(LocalDate firstDate, int count) {
    return withDay(new DeliveryDay(firstDate, day.timeZone(), day.slotSeconds()), count);
  }

  public ClusterSpec withDay(DeliveryDay firstDay, int count) {
    return new ClusterSpec(
        plans,
        firstDay,
        count,
        hostCount,
        layout,
        replicaCount,
        minMoversFloor,
        enablesFaultInjection,
        jvmOptions);
  }

  public List<LocalDate> listDates() {
    return day.date().datesUntil(day.date().plusDays(dayCount)).toList();
  }

  public String describeSize() {
    return "%s ledger replicas and %s hosts with %s agents"
        .formatted(replicaCount, hostCount, plans.agents().size());
  }

  List<HostSpec.Agent> getAgents(int hostIndex) {
    HostShare share = HostShare.of(plans.agents().size(), hostCount, hostIndex);
    return plans.agents().subList(share.start(), share.end());
  }

  public ClusterSpec withLayout(ProcessLayout other) {
    return new ClusterSpec(
        plans,
        day,
        dayCount,
        hostCount,
        other,
        replicaCount,
        minMoversFloor,
        enablesFaultInjection,
        jvmOptions);
  }

  public ClusterSpec withFloor(int floor) {
    return new ClusterSpec(
        plans,
        day,
        dayCount,
        hostCount,
        layout,
        replicaCount,
        floor,
        enablesFaultInjection,
        jvmOptions);
  }

  /** Returns the same cluster without stand-in hosts, for homes that enroll themselves. */
  public ClusterSpec withoutHosts() {
    return withProcessCounts(0, replicaCount);
  }

  public ClusterSpec withProcessCounts(int hosts, int replicas) {
    return new ClusterSpec(
        plans, day, dayCount, hosts, replicas, minMoversFloor, enablesFaultInjection, jvmOptions);
  }
}
