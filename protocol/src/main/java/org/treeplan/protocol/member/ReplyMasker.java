package org.treeplan.protocol.member;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.crypto.MaskKeys;
import org.treeplan.protocol.runtime.AsyncValue;
import org.treeplan.protocol.topology.Team;

/** Masks one member's replies under the keys that it shares with its holders. */
final class ReplyMasker {
  private static final int MAX_TEAM_COUNT = 8;

  private record TeamKeys(Team team, AsyncValue<MaskKeys> keys) {}

  private final AgentContext context;
  private final AgentIdentity identity;
  private final List<TeamKeys> knownTeams = new ArrayList<>(2);

  /** The nonce counts up from 96 random bits, which a restarted agent draws again. */
  private final int noncePrefix;

  private long nonceCounter;
  private @Nullable Team team;
  private MaskKeys keys = new MaskKeys(List.of());

  ReplyMasker(AgentContext context, AgentIdentity identity, RandomGenerator random) {
    this.context = context;
    this.identity = identity;
    noncePrefix = random.nextInt();
    nonceCounter = random.nextLong();
  }

  /** Switches to the keys of {@code next}. Returns false while they are being agreed. */
  boolean selectTeam(Team next) {
    if (next.equals(team)) {
      return true;
    }
    TeamKeys known =
        knownTeams.stream()
            .filter(entry -> entry.team().equals(next))
            .findAny()
            .orElseGet(() -> new TeamKeys(next, new AsyncValue<>(() -> agreeKeys(next))));
    knownTeams.remove(known);
    knownTeams.add(known);
    if (knownTeams.size() > MAX_TEAM_COUNT) {
      knownTeams.remove(0);
    }
    MaskKeys agreed = known.keys().poll();
    if (agreed != null) {
      team = next;
      keys = agreed;
    }
    return agreed != null;
  }

  /**
   * Runs {@code action} once the keys of the team last passed to {@link #selectTeam} are agreed.
   */
  void whenKeysAgreed(Runnable action) {
    knownTeams.get(knownTeams.size() - 1).keys().whenLoaded(action);
  }

  /** Adds both masks of the selected team to {@code words}, and returns their fresh nonce. */
  byte[] addMasks(long[] words) {
    byte[] nonce =
        ByteBuffer.allocate(MaskKeys.NONCE_BYTES)
            .putInt(noncePrefix)
            .putLong(nonceCounter++)
            .array();
    for (int side = 0; side < Team.SIDE_COUNT; side++) {
      keys.addMask(words, side, nonce, 0);
    }
    return nonce;
  }

  private CompletableFuture<MaskKeys> agreeKeys(Team holders) {
    return context
        .mapAgents(
            new int[] {holders.firstHolder(), holders.secondHolder()},
            holder ->
                identity.agreeMaskKey(
                    holder.publicKey(),
                    context.getSpec().key(),
                    identity.getNumber(),
                    holder.number()))
        .thenApply(MaskKeys::new);
  }
}
