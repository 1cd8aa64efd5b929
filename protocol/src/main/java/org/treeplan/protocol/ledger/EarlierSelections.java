package org.treeplan.protocol.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.protocol.privacy.DifferenceLayout;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.token.TokenTable;

/**
 * The tokens in the earlier totals of a run's {@link DifferenceLayout}, on its roster: the anchors
 * of round 0, then those of its ancestors' results and then of their other rounds, each newest
 * first.
 */
record EarlierSelections(List<TokenTable> tables) {
  static EarlierSelections create(RunCatalog runs, RunSpec spec) {
    int maxCount = spec.createDifferenceLayout().getTotalCount();
    List<RunRecord> ancestors = new ArrayList<>();
    spec.request()
        .getAncestors()
        .forEach(ancestor -> ancestors.add(0, runs.getByKey(ancestor.run())));
    ancestors.removeIf(ancestor -> !ancestor.hasSelections());
    int[] agents = spec.roster().streamAgents().toArray();
    List<TokenTable> tables = new ArrayList<>();
    if (maxCount > 0 && !ancestors.isEmpty()) {
      tables.add(
          Inheritance.selectTokens(ancestors.get(0), replayFirstRound(ancestors.get(0)), agents)
              .withoutShifts());
    }
    ancestors.stream()
        .limit(maxCount - tables.size())
        .forEach(
            result -> tables.add(Inheritance.selectTokens(result, result.getTokens(), agents)));
    for (RunRecord ancestor : ancestors) {
      replayLastRounds(ancestor, maxCount - tables.size())
          .forEach(tokens -> tables.add(Inheritance.selectTokens(ancestor, tokens, agents)));
    }
    return new EarlierSelections(tables);
  }

  List<TokenTable> selectAgents(int[] indexes) {
    return tables.stream().map(tokens -> tokens.select(indexes)).toList();
  }

  private static TokenTable replayFirstRound(RunRecord run) {
    return run.getRoundLog().canReplay()
        ? run.getRoundLog().replayTokens(0, IntStream.range(0, run.getTokens().getSize()).toArray())
        : run.getTokens();
  }

  /** Returns up to {@code maxCount} rounds before the result that a later round has changed. */
  private static List<TokenTable> replayLastRounds(RunRecord run, int maxCount) {
    RoundLog log = run.getRoundLog();
    int[] numbers =
        IntStream.range(0, log.entries().size() - 1)
            .filter(number -> !log.entries().get(number + 1).updates().isEmpty())
            .toArray();
    int first = Math.max(0, numbers.length - maxCount);
    if (first == numbers.length) {
      return List.of();
    }
    TokenTable tokens =
        log.replayTokens(numbers[first], IntStream.range(0, run.getTokens().getSize()).toArray())
            .copy();
    List<TokenTable> tables = new ArrayList<>();
    for (int index = first; index < numbers.length; index++) {
      tables.add(0, tokens.copy());
      log.entries().get(numbers[index] + 1).updates().forEach(tokens::apply);
    }
    return tables;
  }
}
