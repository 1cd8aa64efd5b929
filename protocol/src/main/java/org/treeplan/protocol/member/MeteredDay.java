package org.treeplan.protocol.member;

import java.util.Optional;
import java.util.function.IntFunction;

/**
 * What a host gives the members of a delivery run.
 *
 * @param resultSlots those of the date's result, whose seen totals precede the run's
 * @param findSelection how that result counts an agent number
 */
public record MeteredDay(
    RunSlots resultSlots, IntFunction<Optional<Selection>> findSelection, MeterSource meters) {}
