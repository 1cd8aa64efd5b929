package org.treeplan.node.devices;

/** What a charger has observed about its car. Unlike an event, it is never refused. */
public enum ChargerReport {
  ARRIVAL,
  DEPARTURE,
  /** The car has left at an unknown time, so it cannot resume its session. */
  MISSED_DEPARTURE
}
