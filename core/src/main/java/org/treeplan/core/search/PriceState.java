package org.treeplan.core.search;

import java.util.List;

/**
 * What a {@link PricePolicy} has learned. It holds published prices and scalars, and no total.
 *
 * @param prices of the cost, and then of each limit
 * @param averagePrices their moving average, which estimates the prices of the optimum
 * @param scaleWatts the size of the total, to which the {@link Gains} refer
 * @param stepFactor corrects {@link Gains#stepGain} by the observed response
 * @param temperature that of the last annealing; 0 before the first
 */
record PriceState(
    List<TermPrices> prices,
    List<TermPrices> averagePrices,
    List<ZoneState> zones,
    double scaleWatts,
    double stepFactor,
    long initialLocalCost,
    double temperature) {}
