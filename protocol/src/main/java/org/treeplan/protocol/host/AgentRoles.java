package org.treeplan.protocol.host;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.authority.RunAuthority;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.root.ClaimRounding;
import org.treeplan.protocol.root.Root;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.topology.Role;
import org.treeplan.protocol.tree.Collector;
import org.treeplan.protocol.tree.Deputy;
import org.treeplan.protocol.tree.Holder;

/**
 * One agent as a holder, a collector and the root. It carries out a task only if the topology gives
 * it that role in the granted epoch. All of this state is lost when the agent crashes.
 */
final class AgentRoles {
  private final AgentContext context;
  private final Map<Integer, Holder> holdersByCohort = new HashMap<>();

  /** The requests of the newest iteration. A response is empty while it is being computed. */
  private final Map<Long, Optional<Call.RoleResponse>> responsesById = new HashMap<>();

  private long newestIteration;
  private int layout = -1;

  /** No holder of the current layout releases a reply to this or an earlier poll. */
  private long releasedNonce;

  private @Nullable Root root;
  private int rootEpoch;
  private Call.@Nullable RoleResponse lastDecision;

  AgentRoles(AgentContext context) {
    this.context = context;
  }

  void receiveRequest(Call.RoleRequest request, Consumer<Call.RoleResponse> respond) {
    List<Integer> faultyAgents = new ArrayList<>();
    Function<RoleResult, Call.RoleResponse> createResponse =
        result ->
            new Call.RoleResponse(
                request.run(),
                request.id(),
                context.getKey().getParty(),
                faultyAgents.isEmpty() || result instanceof RoleResult.Decision
                    ? result
                    : new RoleResult.Declined(),
                faultyAgents.stream().mapToInt(Integer::intValue).toArray());
    Optional<Call.RoleResponse> known = responsesById.get(request.id());
    if (known != null) {
      known.ifPresent(respond);
    } else if (usesPrivateKey(request.task()) && !context.getKey().isIntact()) {
      faultyAgents.add(context.getIndex());
      respond.accept(createResponse.apply(new RoleResult.Declined()));
    } else if (request.task() instanceof RoleTask.Invite) {
      respond.accept(
          createResponse.apply(new RoleResult.Acceptance(context.getRandom().nextLong())));
    } else if (!isAuthorized(request)) {
      respond.accept(createResponse.apply(new RoleResult.Declined()));
    } else if (request.task() instanceof RoleTask.Reveal task) {
      respond.accept(createResponse.apply(revealRound(task, faultyAgents::add)));
    } else if (request.task() instanceof RoleTask.SealRound task) {
      respond.accept(createResponse.apply(sealRound(task)));
    } else if (request.task() instanceof RoleTask.VerifyDeposit task) {
      respond.accept(createResponse.apply(Deputy.verifyMask(context, task, faultyAgents::add)));
    } else if (request.task() instanceof RoleTask.RevealDeposit task) {
      respond.accept(createResponse.apply(Deputy.revealMask(context, task)));
    } else if (request.task() instanceof RoleTask.Decide task) {
      decideOnce(request.id(), task, faultyAgents::add, createResponse).ifPresent(respond);
    } else {
      responsesById.put(request.id(), Optional.empty());
      runTreeTask(
          request.task(),
          faultyAgents::add,
          result -> {
            Call.RoleResponse response = createResponse.apply(result);
            responsesById.put(request.id(), Optional.of(response));
            respond.accept(response);
          });
    }
  }

  private RoleResult revealRound(RoleTask.Reveal task, IntConsumer onFaulty) {
    RoundProposal round = root == null ? null : root.findRound(task.number()).orElse(null);
    if (round == null) {
      return new RoleResult.Declined();
    } else if (!round.matchesChecksums(task.checksums())) {
      onFaulty.accept(context.getIndex());
      return new RoleResult.Declined();
    }
    return new RoleResult.RevealedRound(round);
  }

  /** Checking the key costs as much as summing a cohort's masks, and most tasks do not need it. */
  private static boolean usesPrivateKey(RoleTask task) {
    return task instanceof RoleTask.Invite
        || task instanceof RoleTask.AgreeKeys
        || (task instanceof RoleTask.CheckList list && !list.newKeys().isEmpty())
        || task.streamSealed().findAny().isPresent();
  }

  private boolean isAuthorized(Call.RoleRequest request) {
    DropCounter drops = context.getDrops();
    RoleTask task = request.task();
    if (!drops.check(
            request.grant().filter(context.getAuthority()::acceptGrant).isPresent(),
            DropReason.NOT_GRANTED)
        || !drops.check(
            request.keyId() == Party.computeKeyId(context.getKey().getParty().publicKey()),
            DropReason.STALE_BASIS)) {
      return false;
    }
    if (task instanceof RoleTask.CheckList list) {
      return enterScope(list.scope(), Role.HOLDER);
    } else if (task instanceof RoleTask.AgreeKeys keys) {
      return enterScope(keys.scope(), Role.HOLDER);
    } else if (task instanceof RoleTask.ReleaseMasks release) {
      return enterScope(release.scope(), Role.HOLDER);
    } else if (task instanceof RoleTask.Collect collect) {
      return enterScope(collect.scope(), Role.COLLECTOR);
    } else if (task instanceof RoleTask.VerifyDeposit || task instanceof RoleTask.RevealDeposit) {
      // The root has checked the role of the agent to which it has sealed the mask.
      return true;
    }
    return drops.check(
        context.getAuthority().permitsRole(Role.ROOT, 0, 0, context.getIndex()),
        DropReason.OUT_OF_ROLE);
  }

  /**
   * Returns whether this agent has {@code role} in {@code scope}, and no later iteration has begun.
   */
  private boolean enterScope(Scope scope, Role role) {
    DropCounter drops = context.getDrops();
    RunAuthority authority = context.getAuthority();
    if (!drops.check(authority.isInCurrentEpoch(scope.iteration()), DropReason.NOT_GRANTED)
        || !drops.check(
            authority.permitsRole(role, scope.layout(), scope.cohort(), context.getIndex()),
            DropReason.OUT_OF_ROLE)) {
      return false;
    }
    if (scope.iteration() > newestIteration) {
      if (scope.layout() != layout) {
        layout = scope.layout();
        releasedNonce = newestIteration;
        holdersByCohort.clear();
      }
      newestIteration = scope.iteration();
      responsesById.clear();
    }
    return drops.check(
        scope.iteration() == newestIteration && scope.layout() == layout, DropReason.OUT_OF_TURN);
  }

  private void runTreeTask(RoleTask task, IntConsumer onFaulty, Consumer<RoleResult> onResult) {
    if (task instanceof RoleTask.CheckList list) {
      getHolder(list.scope()).checkList(list, onResult);
    } else if (task instanceof RoleTask.AgreeKeys keys) {
      onResult.accept(getHolder(keys.scope()).agreeKeys(keys));
    } else if (task instanceof RoleTask.ReleaseMasks release) {
      onResult.accept(getHolder(release.scope()).releaseMasks(release, onFaulty));
    } else {
      onResult.accept(Collector.report(context, (RoleTask.Collect) task, onFaulty));
    }
  }

  private RoleResult sealRound(RoleTask.SealRound task) {
    return Optional.ofNullable(root)
        .flatMap(current -> current.findRound(task.number()))
        .map(round -> Deputy.sealRound(context, task, round))
        .orElseGet(RoleResult.Declined::new);
  }

  private Holder getHolder(Scope scope) {
    return holdersByCohort.computeIfAbsent(
        scope.cohort(), unused -> new Holder(context, scope, releasedNonce));
  }

  /**
   * A decision changes the root's state, so only a later request than the last one gets a new one.
   */
  private Optional<Call.RoleResponse> decideOnce(
      long id,
      RoleTask.Decide task,
      IntConsumer onFaulty,
      Function<RoleResult, Call.RoleResponse> createResponse) {
    int epoch = context.getAuthority().getGrant().epoch();
    if (epoch != rootEpoch) {
      rootEpoch = epoch;
      RunSpec spec = context.getSpec();
      root =
          task.baseline()
              .flatMap(
                  baseline ->
                      task.grid()
                          .map(
                              grid ->
                                  new Root(
                                      spec.withAgents(spec.roster(), spec.runGrid().withGrid(grid)),
                                      baseline,
                                      ClaimRounding.select(context.getRosterPolicy()))))
              .orElse(null);
      lastDecision = null;
    }
    if (root != null && (lastDecision == null || id - lastDecision.id() > 0)) {
      Root current = root;
      lastDecision =
          createResponse.apply(
              root.expectsTask(task)
                  ? root.decide(
                      task,
                      task.sums()
                          .map(
                              sums ->
                                  Collector.collect(
                                      context,
                                      sums,
                                      Optional.of(current::approveProposals),
                                      onFaulty)))
                  : new RoleResult.Declined());
    }
    return Optional.ofNullable(lastDecision).filter(response -> response.id() == id);
  }
}
