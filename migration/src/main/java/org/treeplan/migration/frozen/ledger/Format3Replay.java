package org.treeplan.migration.frozen.ledger;

import java.util.List;
import java.util.Optional;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.migration.frozen.run.JoinBatch;
import org.treeplan.migration.frozen.run.Token;
import org.treeplan.migration.frozen.run.TokenTable;

/** Applies the run commands of ledger format 3 by that format's rules, so its logs replay alike. */
final class Format3Replay {
  private Format3Replay() {}

  static void apply(RunRecord run, Command.Format3 command, long nowMillis) {
    if (command instanceof Command.Format3Claim claim) {
      run.replaceClaim(
          new RunRecord.Claim(claim.previousEpoch() + 1, claim.agent(), claim.nonce()));
      return;
    }
    if (nowMillis >= run.getSpec().getStartAtMillis()) {
      run.startWithoutRoot(nowMillis);
    }
    if (run.isDue(nowMillis)) {
      run.finalizeRun(nowMillis);
    }
    if (command instanceof Command.Format3Joins joins) {
      run.requireEpoch(joins.epoch());
      recordJoins(run, joins.batch());
    } else if (command instanceof Command.Format3Start start) {
      run.requireEpoch(start.epoch());
      run.startWithoutRoot(nowMillis);
    } else if (command instanceof Command.Format3Round round) {
      run.requireEpoch(round.epoch());
      commitRound(run, round, nowMillis);
    } else if (command instanceof Command.Format3Finalize finalize) {
      run.requireEpoch(finalize.epoch());
      run.finalizeRun(nowMillis);
    }
  }

  private static void recordJoins(RunRecord run, JoinBatch batch) {
    for (JoinBatch recorded : run.getRoundLog().joinBatches()) {
      if (recorded.tokens().iteration() == batch.tokens().iteration()) {
        return;
      }
      run.require(
          !recorded.tokens().agents().intersects(batch.tokens().agents()),
          "an agent would join twice");
    }
    run.require(
        hasWidth(run, batch.delta())
            && batch.tokens().agents().length() <= run.getTokens().getSize(),
        "the join batch does not match its slots and roster");
    run.getRoundLog().joinBatches().add(batch);
  }

  private static void commitRound(RunRecord run, Command.Format3Round command, long nowMillis) {
    if (!run.isNewRound(command.id(), command.baseId())) {
      return;
    }
    RoundLog.Entry base = run.getRoundLog().findLatest().orElseThrow();
    List<JoinBatch> batches = run.getRoundLog().joinBatches();
    int batchCount = command.admittedBatchCount();
    run.require(
        hasWidth(run, command.total())
            && batchCount >= base.admittedBatchCount()
            && batchCount <= batches.size(),
        "the round does not match its slots and join batches");
    RoundValidator.requireNoWorse(
        run.getSpec(), List.of(command.total()), base.round().listZoneTotals());
    TokenTable tokens = run.getTokens().copy();
    batches
        .subList(base.admittedBatchCount(), batchCount)
        .forEach(batch -> tokens.apply(batch.tokens()));
    command.updates().forEach(tokens::apply);
    run.require(
        computeChecksum(tokens) == command.tableChecksum(),
        "the root's token table differs from the ledger's");
    var commit =
        new RoundLog.Commit(
            command.id(),
            batchCount,
            command.updates(),
            command.iterationCount(),
            command.certificate(),
            Optional.empty());
    run.appendRound(commit, List.of(command.total()), tokens, nowMillis);
  }

  private static boolean hasWidth(RunRecord run, long[] aggregate) {
    return aggregate.length == Aggregate.getWidth(run.getSpec().request().getSlotCount());
  }

  private static long computeChecksum(TokenTable tokens) {
    long checksum = 0;
    for (int index = 0; index < tokens.getSize(); index++) {
      Token token = tokens.get(index);
      checksum =
          checksum * 0x9E3779B97F4A7C15L
              + ((token.iteration() * 257 + token.ciphertext()) ^ token.digest());
    }
    return checksum;
  }
}
