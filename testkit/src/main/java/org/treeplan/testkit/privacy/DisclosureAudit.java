package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.protocol.crypto.SplitMix;
import org.treeplan.protocol.privacy.Part;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.testkit.simulation.check.CountedPlan;
import org.treeplan.testkit.simulation.check.PlanParts;
import org.treeplan.testkit.simulation.check.TotalTruth;

/**
 * Finds the fewest homes that a linear combination of a date's totals leaves in a part, per zone.
 * Each distinct energy of a home, or value of a slot alone, is an unknown of its own, because an
 * observer who could cancel one home's energies by their ratio would already know them. The energy
 * of moves is exempt, so only a total with an update of the energy can end a combination of that
 * part.
 */
final class DisclosureAudit {
  /** A combination whose latest total is {@code total}, and in which only {@code agents} remain. */
  record Remainder(TotalTruth total, int zone, String subject, int[] agents) {
    String describe() {
      return "%s and earlier totals leave the %s of agents %s in zone %s"
          .formatted(total.describe(), subject, Arrays.toString(agents), zone);
    }
  }

  /** Gives projection number {@code seed} of a plan, modulo {@link CombinationSearch#PRIME}. */
  private interface Projection {
    long projectPlan(CountedPlan plan, long seed);
  }

  /** The total of one zone. */
  private record Column(TotalTruth total, BitSet agents) {}

  private final TotalTruth latest;
  private final PlanParts parts;
  private final List<Column> earlierColumns = new ArrayList<>();
  private final IntPredicate isSecret;

  /** Homes that fail {@code isSecret} hide nobody, and need not be hidden. */
  DisclosureAudit(List<TotalTruth> earlier, TotalTruth latest, IntPredicate isSecret) {
    this.latest = latest;
    this.isSecret = isSecret;
    parts = new PlanParts(latest.run().getRequest());
    earlier.forEach(total -> earlierColumns.addAll(listColumns(total)));
  }

  /** Returns the fewest homes that docs/privacy.md promises under {@code minMovers}. */
  static int getMinHomeCount(int minMovers) {
    return minMovers == 1 ? 1 : Math.max(2, (minMovers + 3) / 4);
  }

  /**
   * Returns the smallest remainder below its zone's limit in each part, and in each of {@code
   * slots} alone.
   */
  List<Remainder> findRemainders(IntUnaryOperator limitByZone, int... slots) {
    List<Remainder> remainders = new ArrayList<>();
    List<Column> zones = listColumns(latest);
    for (int index = 0; index < zones.size(); index++) {
      int zone = index;
      BitSet agents = (BitSet) zones.get(zone).agents().clone();
      List<Column> columns = collectOverlappingColumns(agents, zones.subList(0, zone));
      columns.add(zones.get(zone));
      Map<String, Projection> projections = new LinkedHashMap<>();
      for (Part part : Part.values()) {
        if (isAudited(part, zones.get(zone))) {
          projections.put(
              part.name().toLowerCase(Locale.ROOT), (plan, seed) -> projectPart(part, plan, seed));
        }
      }
      for (int slot : slots) {
        projections.put(
            "slot " + slot,
            (plan, seed) -> projectValue(plan.isJoined() ? plan.getWatts()[slot] : 0, seed));
      }
      projections.forEach(
          (subject, projection) ->
              CombinationSearch.findMinRemainder(
                      agents.stream()
                          .mapToObj(agent -> new HomeTerms(agent, projection, columns))
                          .toList(),
                      limitByZone.applyAsInt(zone))
                  .ifPresent(found -> remainders.add(new Remainder(latest, zone, subject, found))));
    }
    return remainders;
  }

  private boolean isAudited(Part part, Column column) {
    return switch (part) {
      case LOAD -> true;
      case ENERGY ->
          column.agents().stream().anyMatch(this::hasNewEnergyUpdate)
              && earlierColumns.stream().noneMatch(earlier -> hasSameUpdates(earlier, column));
      case LOOKAHEAD -> latest.run().getRequest().includesLookahead();
      case NIGHT ->
          latest.run().getRequest().includesLookahead()
              && hasChange(Part.NIGHT, column)
              && hasChange(Part.LOOKAHEAD, column);
    };
  }

  /** Without a change of the lookahead, the night only repeats the change of the morning. */
  private boolean hasChange(Part part, Column column) {
    return column.agents().stream().anyMatch(agent -> hasChange(part, agent));
  }

  private boolean hasChange(Part part, int agent) {
    return earlierColumns.stream()
        .filter(column -> column.agents().get(agent))
        .reduce((first, second) -> second)
        .filter(last -> parts.differIn(part, last.total().plans()[agent], latest.plans()[agent]))
        .isPresent();
  }

  private boolean hasNewEnergyUpdate(int agent) {
    CountedPlan update = latest.plans()[agent].findEnergyUpdate(parts::computeEnergy);
    return update.isJoined()
        && earlierColumns.stream()
            .filter(column -> column.agents().get(agent))
            .noneMatch(
                column ->
                    column
                        .total()
                        .plans()[agent]
                        .findEnergyUpdate(parts::computeEnergy)
                        .equals(update));
  }

  /** A total that repeats all updates of an earlier one differs from its energy only by moves. */
  private boolean hasSameUpdates(Column earlier, Column column) {
    return earlier.agents().equals(column.agents())
        && column.agents().stream()
            .allMatch(
                agent ->
                    computeUpdatedEnergy(earlier, agent) == computeUpdatedEnergy(column, agent));
  }

  private long computeUpdatedEnergy(Column column, int agent) {
    CountedPlan update = column.total().plans()[agent].findEnergyUpdate(parts::computeEnergy);
    return parts.computeValues(Part.ENERGY, update)[0];
  }

  private List<Column> listColumns(TotalTruth total) {
    RunGrid grid = total.run().getGrid();
    List<Column> columns =
        Stream.generate(() -> new Column(total, new BitSet()))
            .limit(grid.grid().getZoneCount())
            .toList();
    IntStream.range(0, total.plans().length)
        .filter(isSecret)
        .forEach(agent -> columns.get(grid.getZone(agent)).agents().set(agent));
    return columns;
  }

  /**
   * Zones can differ between runs. This adds the homes of the returned columns to {@code agents}.
   */
  private List<Column> collectOverlappingColumns(BitSet agents, List<Column> siblings) {
    List<Column> all = Stream.concat(earlierColumns.stream(), siblings.stream()).toList();
    List<Column> overlapping = new ArrayList<>();
    for (int count = -1; count < agents.cardinality(); ) {
      count = agents.cardinality();
      overlapping =
          new ArrayList<>(
              all.stream().filter(column -> column.agents().intersects(agents)).toList());
      overlapping.forEach(column -> agents.or(column.agents()));
    }
    return overlapping;
  }

  private long projectPart(Part part, CountedPlan plan, long seed) {
    long[] values = parts.computeValues(part, plan);
    if (part == Part.ENERGY) {
      return projectValue(values[0], seed);
    }
    long sum = 0;
    for (int slot = 0; slot < values.length; slot++) {
      sum = (sum + (SplitMix.mix(seed, slot) >>> 34) * values[slot]) % CombinationSearch.PRIME;
    }
    return Math.floorMod(sum, CombinationSearch.PRIME);
  }

  private static long projectValue(long value, long seed) {
    return value == 0 ? 0 : Math.floorMod(SplitMix.mix(seed, value), CombinationSearch.PRIME);
  }

  private static final class HomeTerms implements CombinationSearch.Home {
    private final int agent;
    private final Projection projection;
    private final List<Column> columns;
    private final List<long[]> rows = new ArrayList<>();

    HomeTerms(int agent, Projection projection, List<Column> columns) {
      this.agent = agent;
      this.projection = projection;
      this.columns = columns;
    }

    @Override
    public int getAgent() {
      return agent;
    }

    @Override
    public long[] projectTerms(int index) {
      if (index == rows.size()) {
        Map<CountedPlan, Long> projections = new HashMap<>();
        rows.add(
            columns.stream()
                .mapToLong(
                    column ->
                        column.agents().get(agent)
                            ? projections.computeIfAbsent(
                                column.total().plans()[agent],
                                plan -> projection.projectPlan(plan, SplitMix.mix(agent, index)))
                            : 0)
                .toArray());
      }
      return rows.get(index).clone();
    }
  }
}
