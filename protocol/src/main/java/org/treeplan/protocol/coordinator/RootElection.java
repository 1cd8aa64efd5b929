package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.treeplan.protocol.authority.Grant;
import org.treeplan.protocol.authority.SignedGrant;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.ledger.RunHead;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.runtime.CancellableScheduler;
import org.treeplan.protocol.topology.Role;
import org.treeplan.protocol.topology.RoleDraw;

/** Invites root candidates in their seeded order, and grants an epoch to the first that accepts. */
final class RootElection {
  private static final long INVITE_INTERVAL_NANOS = 200_000_000;
  private static final int INVITE_COUNT = 2;

  /** The invited agents are the fittest of this many connected candidates. */
  private static final int SHORTLIST_SIZE = 8;

  /** Bounds the work per invitation while few of many hosts are connected. */
  private static final int MAX_DRAW_COUNT = 10_000;

  record Result(SignedGrant grant, Party root, RunHead head) {}

  private final CoordinatedRun run;
  private final IntUnaryOperator ranking;
  private final Consumer<Result> onElected;
  private final byte[] seedShare;
  private final RoleDraw candidates;
  private final Map<Long, Integer> invitedByRequestId = new HashMap<>();
  private CancellableScheduler invitations;
  private int nextCandidate;

  RootElection(CoordinatedRun run, IntUnaryOperator ranking, Consumer<Result> onElected) {
    this.run = run;
    this.ranking = ranking;
    this.onElected = onElected;
    invitations = new CancellableScheduler(run.scheduler);
    seedShare = run.environment.key().deriveSeedShare(run.spec.key());
    candidates =
        new Grant(run.spec.key(), 0, 0, seedShare, 0, false).createPlacement(run.rosterPolicy);
    nextCandidate = SHORTLIST_SIZE * run.getState().getEpoch(run.spec.key());
  }

  void start() {
    invitations = new CancellableScheduler(run.scheduler);
    inviteCandidates();
  }

  /** Returns whether {@code response} answers an open invitation to an agent of {@code host}. */
  boolean receiveResponse(int host, Call.RoleResponse response) {
    Integer agent = invitedByRequestId.get(response.id());
    if (agent == null || run.getHost(agent) != host) {
      return false;
    }
    byte[] publicKey = response.sender().publicKey();
    if (response.result() instanceof RoleResult.Acceptance acceptance
        && Keys.isValidPublicKey(publicKey)) {
      run.timeline.recordWait("invite");
      invitations.cancel();
      invitedByRequestId.clear();
      grantEpoch(new Party(agent, publicKey), acceptance.seedShare());
    }
    return true;
  }

  private void inviteCandidates() {
    invitations.schedule(INVITE_INTERVAL_NANOS, this::inviteCandidates);
    List<Integer> shortlist = new ArrayList<>();
    for (int remaining = Math.min(MAX_DRAW_COUNT, candidates.roster().getHostCount());
        remaining > 0 && shortlist.size() < SHORTLIST_SIZE;
        remaining--) {
      int agent = candidates.getCandidate(Role.ROOT, 0, nextCandidate);
      nextCandidate = (nextCandidate + 1) & Integer.MAX_VALUE;
      if (run.getGateway(agent) != Routes.NONE
          && !run.attendance.isFaulty(agent)
          && !invitedByRequestId.containsValue(agent)) {
        shortlist.add(agent);
      }
    }
    shortlist.sort(
        Comparator.<Integer, Boolean>comparing(run.updateOpeners::get)
            .thenComparingInt(ranking::applyAsInt));
    // The ranking is of no use once the fittest have stayed silent.
    int inviteCount = invitedByRequestId.isEmpty() ? INVITE_COUNT : SHORTLIST_SIZE;
    shortlist.stream().limit(inviteCount).forEach(this::inviteAgent);
  }

  private void inviteAgent(int agent) {
    long id = run.allocateRequestId();
    invitedByRequestId.put(id, agent);
    invitations.schedule(
        run.lease.getDecisionTerm(false, 0, 1).getNanos(), () -> invitedByRequestId.remove(id));
    run.sendRequest(
        new Call.RoleRequest(
            run.spec.key(), id, agent, Optional.empty(), 0, new RoleTask.Invite()));
  }

  private void grantEpoch(Party root, long homeSeedShare) {
    long key = run.spec.key();
    int epoch = run.getState().getEpoch(key) + 1;
    Command claim =
        new Command.ClaimEpoch(key, epoch - 1, run.getAgentNumber(root.agent()), homeSeedShare);
    run.callLedger(
        run.scheduler,
        ledger ->
            ledger.execute(claim).thenCompose(reply -> ledger.read(state -> state.getHead(key))),
        head -> {
          Grant grant =
              new Grant(
                  key,
                  epoch,
                  root.agent(),
                  seedShare,
                  head.homeSeedShare(),
                  !head.lookaheadZones().isEmpty());
          onElected.accept(new Result(SignedGrant.sign(grant, run.environment.key()), root, head));
        },
        refusal -> run.scheduler.schedule(INVITE_INTERVAL_NANOS, this::start));
  }
}
