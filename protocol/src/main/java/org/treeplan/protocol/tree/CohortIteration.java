package org.treeplan.protocol.tree;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.AgentMessage.Pool;
import org.treeplan.protocol.message.AgentMessage.Proposal;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.message.Timing;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.Topology;

/**
 * One iteration of a collector's own cohort, from the poll to a report with one batch. A timeout
 * skips ahead, and what was skipped counts as a zero delta.
 */
final class CohortIteration {
  private enum Stage {
    NEW,
    AWAITING_TOKENS,
    POLLING,
    OPENING,
    DONE
  }

  private final AgentContext context;
  private final Scope scope;
  private final AgentMessage.Down down;
  private final TokenCache tokenCache;
  private final HolderRequests holders;
  private final Consumer<AgentMessage.Report> onFinished;
  private final TreeSettings settings;
  private final Topology topology;
  private final CohortPoll poll;
  private final BitSet failedCohorts = new BitSet();
  private Stage stage = Stage.NEW;
  private Optional<MemberSignal> signal = Optional.empty();
  private long[] header = new long[ReplyLayout.HEADER_WIDTH];
  private int statisticsCount;
  private boolean holdersTimedOut;

  CohortIteration(
      AgentContext context,
      Scope scope,
      AgentMessage.Down down,
      Collector.Caches caches,
      HolderRequests holders,
      Consumer<AgentMessage.Report> onFinished) {
    this.context = context;
    this.scope = scope;
    this.down = down;
    this.holders = holders;
    this.onFinished = onFinished;
    tokenCache = caches.tokens();
    settings = context.getRequest().tree();
    topology = context.getTopology(scope.layout());
    poll =
        new CohortPoll(
            context, scope, down.timing(), caches.relays(), caches.failures(), this::countMovers);
  }

  void start(Optional<MemberSignal> memberSignal) {
    signal = memberSignal;
    stage = Stage.AWAITING_TOKENS;
    pollMembers();
    context.schedule(
        down.timing().getCohortTimeoutNanos(),
        () -> {
          if (stage == Stage.OPENING) {
            abandonHolders();
          } else {
            finishCold();
          }
        });
  }

  void cancel() {
    stage = Stage.DONE;
  }

  boolean haveHoldersTimedOut() {
    return holdersTimedOut;
  }

  void receive(int from, AgentMessage message) {
    if (message instanceof AgentMessage.RelayReply reply) {
      poll.receive(from, reply);
    } else if (message instanceof AgentMessage.CohortTokens && stage == Stage.AWAITING_TOKENS) {
      pollMembers();
    } else if (message instanceof AgentMessage.HolderCold && stage == Stage.OPENING) {
      finishCold();
    }
  }

  private void pollMembers() {
    AgentMessage.CohortOrder order = down.orders().get(0);
    int memberCount = topology.getMemberCount(scope.cohort());
    TokenTable tokens =
        scope.kind().needsTokens()
            ? tokenCache.findOrRequest(scope, order.tokenChecksum())
            : TokenTable.create(memberCount);
    if (tokens != null) {
      BitSet polled = order.polled().orElseGet(tokens::findJoined);
      if (scope.kind() == IterationKind.WARM_UP) {
        polled.set(0, memberCount);
      }
      stage = Stage.POLLING;
      poll.start(signal, polled, tokens);
    }
  }

  private void countMovers() {
    if (stage == Stage.POLLING) {
      stage = Stage.OPENING;
      holders.openHeader(poll.getSum(), this::openOrPoolBatch);
      // The root closes early, and would miss a failure that is reported at the cohort timeout.
      if (down.timing().closesEarly() && holders.hasSilentHolder()) {
        context.schedule(
            down.timing().getGraceNanos(Timing.Step.SUSPECTED_HOLDER),
            () -> {
              if (stage == Stage.OPENING && holders.hasSilentHolder()) {
                abandonHolders();
              }
            });
      }
    }
  }

  private void openOrPoolBatch(long[] openedHeader) {
    if (stage != Stage.OPENING) {
      return;
    }
    int memberCount = poll.getSum().getMembers().cardinality();
    header = openedHeader;
    statisticsCount = settings.canOpen(memberCount) ? memberCount : 0;
    BitSet ownCohort = new BitSet();
    ownCohort.set(scope.cohort());
    Pool batch =
        new Pool(
            ReplyLayout.getBody(poll.getSum().getWords()),
            ReplyLayout.getMoverCount(header),
            ownCohort);
    // A classic join carries a signal and is opened at every node, like a move.
    boolean isMaskedJoin = scope.kind().isJoin() && !context.getRequest().search().isClassic();
    if (!isMaskedJoin
        && batch.moverCount()
            >= settings.computePoolingThreshold(topology.getTree().getCohortCount())) {
      holders.openPool(ownCohort, batch, proposal -> finish(List.of(proposal), Optional.empty()));
    } else {
      boolean isNeeded =
          scope.kind() == IterationKind.MOVE ? batch.moverCount() > 0 : memberCount > 0;
      finish(List.of(), isNeeded ? Optional.of(batch) : Optional.empty());
    }
  }

  private void abandonHolders() {
    holdersTimedOut = true;
    failedCohorts.set(scope.cohort(), holders.recordTimeout());
    finish(List.of(), Optional.empty());
  }

  private void finishCold() {
    poll.getSum().markCold();
    finish(List.of(), Optional.empty());
  }

  private void finish(List<Proposal> proposals, Optional<Pool> pool) {
    if (stage == Stage.DONE) {
      return;
    }
    stage = Stage.DONE;
    AgentMessage.Batch batch = holdersTimedOut ? poll.finish().withoutLatency() : poll.finish();
    boolean hasEffect = scope.kind() == IterationKind.MOVE || scope.kind().isJoin();
    if (hasEffect && (pool.isPresent() || !proposals.isEmpty())) {
      tokenCache.propose(batch.toUpdate(scope.iteration()));
    }
    onFinished.accept(
        new AgentMessage.Report(
            scope.cohort(),
            proposals,
            pool,
            List.of(batch),
            header,
            statisticsCount,
            0,
            failedCohorts,
            true));
  }
}
