package org.treeplan.core.search;

import java.util.List;

/**
 * What a {@link PricePolicy} has learned. It holds published prices and scalars, and no total.
 *
 * @param prices of the cost
 * @param averagePrices the moving average of those, and then of each limit's. It estimates the
 *     prices of the optimum
 * @param scaleWatts the size of the total, to which the gains refer
 * @param stepFactor corrects the Newton step of a descent by the observed response
 * @param temperature that of the last annealing; 0 before the first
 */
record PriceState(
    TermPrices prices,
    List<TermPrices> averagePrices,
    List<ZoneState> zones,
    double scaleWatts,
    double stepFactor,
    long initialLocalCost,
    double temperature) {}
