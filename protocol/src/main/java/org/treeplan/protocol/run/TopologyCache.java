package org.treeplan.protocol.run;

import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.topology.RosterIndex;
import org.treeplan.protocol.topology.Topology;

/**
 * Recently used rosters and topologies. They are public, so simulated hosts can share one cache.
 */
public final class TopologyCache {
  private record Key(long run, int layout) {}

  private final LruCache<Long, RosterIndex> rosters = new LruCache<>(4);
  private final LruCache<Key, Topology> topologies = new LruCache<>(6);

  public RosterIndex getRoster(RunSpec spec) {
    return rosters.computeIfAbsent(spec.key(), unused -> new RosterIndex(spec.roster()));
  }

  public Topology getTopology(RunSpec spec, int layout) {
    return topologies.computeIfAbsent(
        new Key(spec.key(), layout),
        unused -> new Topology(getRoster(spec), spec.request().tree(), layout));
  }
}
