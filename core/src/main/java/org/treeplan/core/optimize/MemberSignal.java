package org.treeplan.core.optimize;

/**
 * What a collector sends to each member of its cohort in one iteration.
 *
 * @param prices per watt in each slot, at most 2^20 in magnitude
 * @param damping the penalty on a change, in the unit of the prices
 * @param dampingPerWatt additional damping per watt of the member's amplitude
 * @param localCostPrice per millionth of local cost
 * @param boundWeights see {@link Signal}
 * @param localTermPrice per unit of {@link org.treeplan.core.cost.Weights#computeLocalTerms}
 * @param total in a classic run the working total plus the subtree's change; with an alpha the
 *     working total without its slots; otherwise empty
 * @param choiceNoise see {@link Signal}; in the unit of the prices
 */
public record MemberSignal(
    int[] prices,
    float damping,
    float dampingPerWatt,
    float localCostPrice,
    int[] boundWeights,
    float localTermPrice,
    long[] total,
    float choiceNoise) {}
