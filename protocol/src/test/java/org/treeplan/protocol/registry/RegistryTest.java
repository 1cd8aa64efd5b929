package org.treeplan.protocol.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.protocol.registry.ApiCredential.Role;
import org.treeplan.protocol.registry.RegistryCommand.AddCredential;
import org.treeplan.protocol.registry.RegistryCommand.AddHost;
import org.treeplan.protocol.registry.RegistryCommand.CancelInvitations;
import org.treeplan.protocol.registry.RegistryCommand.Invite;
import org.treeplan.protocol.registry.RegistryCommand.Redeem;
import org.treeplan.protocol.registry.RegistryCommand.RemoveAgent;
import org.treeplan.protocol.registry.RegistryCommand.RevokeCredential;
import org.treeplan.protocol.registry.RegistryCommand.RevokeKey;
import org.treeplan.protocol.registry.RegistryCommand.RotateKey;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.topology.Roster.Range;

class RegistryTest {
  private static final long EXPIRY_MILLIS = 1000;
  private static final Codec<Registry.Snapshot> CODEC = Codec.of(Registry.Snapshot.class);

  private final Registry registry = new Registry();

  @Test
  void aFallbackCurveIsValidatedAndNeverChanges() {
    int[] curve = IntStream.range(0, 24).toArray();
    applyCommands(createInvite("first", "a", false));
    assertRefused(createRedeem("first", "key-1", 1, new int[23]), "23 values, expected 24");
    assertRefused(
        createRedeem("first", "key-1", 1, Arrays.copyOf(new int[] {Integer.MIN_VALUE}, 24)),
        "magnitude");

    applyCommands(createRedeem("first", "key-1", 1, curve), createInvite("restored", "a", true));
    assertRefused(createRedeem("restored", "key-2", 1, new int[24]), "keeps its fallback curve");
    applyCommands(createRedeem("restored", "key-2", 1));

    assertThat(registry.findAgent("a").orElseThrow().fallbackWatts()).isEqualTo(curve);
  }

  /** The backups of a home's devices are bound to its agent number. */
  @Test
  @ExpectedToFail(
      value = "an agent has one fallback curve for all dates",
      withExceptions = AssertionError.class)
  void aRemovedHomeKeepsItsAgentNumberWithAnotherFallbackCurve() {
    applyCommands(
        createInvite("first", "a", false),
        createRedeem("first", "key-1", 1),
        new RegistryCommand.RemoveHome("a"),
        createInvite("second", "a", false),
        createRedeem("second", "key-2", 1, new int[24]));

    assertThat(registry.findAgent("a").orElseThrow().number()).isZero();
  }

  @Test
  void aHomeThatFormat7HasRemovedKeepsItsAgentNumber() {
    applyCommands(
        createInvite("first", "a", false),
        createRedeem("first", "key-1", 1),
        new RegistryCommand.RemoveHome("a"),
        createInvite("second", "a", false));
    Registry.Snapshot current = registry.createSnapshot();
    var stored =
        new Registry.Snapshot(
            current.hosts(),
            current.removedAgents(),
            current.revokedKeys(),
            current.pendingInvitations(),
            current.closedInvitations(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            Optional.empty(),
            Optional.empty(),
            List.of(),
            List.of());
    var converted = new Registry(CODEC.decode(CODEC.encode(stored)));

    converted.apply(createRedeem("second", "key-2", 1), 0);

    assertThat(converted.findAgent("a").orElseThrow().number()).isZero();
  }

  /** A host can miss both a restore and the next removal. */
  @Test
  void theRevocationHashTellsTwoRemovalsApart() {
    applyCommands(createHost("first", "a", "b", "c"));
    Registry restored = new Registry(registry.createSnapshot());
    int initialHash = registry.getRevocationHash();

    applyCommands(new RemoveAgent(0));
    restored.apply(new RemoveAgent(1), 0);

    assertThat(List.of(initialHash, registry.getRevocationHash(), restored.getRevocationHash()))
        .doesNotHaveDuplicates();
  }

  @Test
  void splitsRosterRangesAtRemovedAgents() {
    applyCommands(
        createHost("first", "a", "b", "c", "d"),
        createHost("second", "e", "f"),
        new RemoveAgent(1),
        new RemoveAgent(4));

    assertThat(registry.createRoster().ranges())
        .containsExactly(new Range(0, 1, 0, 1), new Range(2, 2, 0, 2), new Range(5, 1, 1, 1));
    assertThat(registry.findAgent("b")).isEmpty();
    assertThat(registry.getAgent(1).id()).isEqualTo("b");
    assertThat(registry.listAgents(1, 3))
        .extracting(AgentRecord::id)
        .containsExactly("c", "d", "f");
  }

  /** The ids have equal hash codes, and the last has more bytes than characters. */
  @Test
  void findsEachEnrolledHomeByItsCurrentIdAndKey() {
    List<String> ids = List.of("AaAa", "AaBB", "BBAa", "BBBB", "Zoë");
    for (int repetition = 0; repetition < 10; repetition++) {
      for (String id : ids) {
        applyCommands(
            createInvite(id + repetition, id, repetition > 0),
            createRedeem(id + repetition, id + "-key" + repetition, repetition));
      }
    }

    for (Registry copy : List.of(registry, new Registry(CODEC.decode(encodeState(registry))))) {
      assertThat(copy.getAgentCount()).isEqualTo(ids.size());
      for (String id : ids) {
        int number = 9 * ids.size() + ids.indexOf(id);
        assertThat(copy.findAgent(id).orElseThrow())
            .usingRecursiveComparison()
            .isEqualTo(
                new AgentRecord(
                    number, id, number, Arrays.copyOf(new byte[] {9}, 32), 8000, new int[0]));
        assertThat(copy.getHostByKey(id + "-key9").firstAgent()).isEqualTo(number);
        assertThat(copy.findHostByKey(id + "-key8")).isEmpty();
      }
    }
  }

  @Test
  void refusesDuplicateAndUnsafeAgentIds() {
    applyCommands(createHost("first", "a"));

    assertRefused(createHost("second", "b", "a"), "agent 'a' is already enrolled");
    assertRefused(createHost("second", "b", "b"), "occurs twice");
    assertRefused(createHost("second", "../b"), "without slashes");
  }

  @Test
  void redeemsOneInvitationPerAgentBeforeExpiry() {
    applyCommands(createInvite("first", "a", false), createInvite("second", "a", false));
    assertThatThrownBy(() -> registry.apply(createRedeem("first", "key", 1), EXPIRY_MILLIS))
        .hasMessageContaining("expired");

    applyCommands(createRedeem("first", "key", 1));

    assertThat(registry.createRoster().ranges()).containsExactly(new Range(0, 1, 0, 1));
    assertRefused(createRedeem("first", "other-key", 2), "already used");
    assertRefused(createRedeem("second", "other-key", 2), "already used");
  }

  @Test
  void keepsAgentNumberOnlyIfSecretIsRestored() {
    applyCommands(
        createInvite("first", "a", false),
        createRedeem("first", "key-1", 1),
        createInvite("restored", "a", true),
        createRedeem("restored", "key-2", 1));
    assertThat(registry.getHostByKey("key-2").firstAgent()).isZero();
    assertThat(registry.findHostByKey("key-1")).isEmpty();

    applyCommands(createInvite("lost", "a", true), createRedeem("lost", "key-3", 2));
    assertThat(registry.createRoster().ranges()).containsExactly(new Range(1, 1, 1, 1));
    assertThat(registry.findHostByKey("key-2")).isEmpty();
  }

  @Test
  void keepsRevokedHostInRosterAndRefusesItsRotation() {
    applyCommands(
        createHost("key-1", "a"), new RotateKey("key-1", "key-2"), new RevokeKey("key-2"));

    assertThat(registry.createRoster().ranges()).containsExactly(new Range(0, 1, 0, 1));
    assertRefused(new RotateKey("key-1", "key-3"), "revoked");
    assertRefused(new RotateKey("key-2", "key-3"), "revoked");
  }

  @Test
  void keepsLastOperatorCredential() {
    applyCommands(
        createCredential("admin", Role.OPERATOR), createCredential("viewer", Role.READ_ONLY));
    assertRefused(new RevokeCredential(Fingerprints.hashToken("admin")), "last operator");

    applyCommands(new RevokeCredential(Fingerprints.hashToken("viewer")));

    assertThat(registry.getCredentials().findByToken("viewer")).isEmpty();
    assertThat(registry.getCredentials().findByToken("admin")).isPresent();
  }

  @Property(tries = 50, seed = "1")
  void ignoresReplayedCommandsAndSurvivesSnapshots(@ForAll long seed) {
    Random random = new Random(seed);
    Registry expected = new Registry();
    Registry restored = new Registry();
    List<RegistryCommand> accepted = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      RegistryCommand command = createRandomCommand(random, step);
      byte[] before = encodeState(expected);
      try {
        expected.apply(command, 0);
      } catch (RefusedException e) {
        assertThat(encodeState(expected)).isEqualTo(before);
        continue;
      }
      accepted.add(command);
      restored = new Registry(CODEC.decode(encodeState(restored)));
      restored.apply(command, 0);
      restored.apply(accepted.get(random.nextInt(accepted.size())), 0);
      assertThat(encodeState(restored)).isEqualTo(encodeState(expected));
    }
  }

  /** Names new keys and tokens after {@code step}, and refers only to those of earlier steps. */
  private static RegistryCommand createRandomCommand(Random random, int step) {
    String name = "name-" + step;
    String earlierName = "name-" + (step - 1 - random.nextInt(6));
    String agentId = "agent-" + random.nextInt(8);
    return switch (random.nextInt(9)) {
      case 0 -> createHost(name, agentId, "agent-" + random.nextInt(8));
      case 1 -> createInvite(name, agentId, random.nextBoolean());
      case 2 -> createRedeem(earlierName, name, random.nextInt(2));
      case 3 -> new RemoveAgent(random.nextInt(12));
      case 4 -> new RevokeKey(earlierName);
      case 5 -> new RotateKey(earlierName, name);
      case 6 -> new CancelInvitations(createInvite(earlierName, agentId, false).invitations());
      case 7 -> createCredential(name, Role.OPERATOR);
      default -> new RevokeCredential(Fingerprints.hashToken(earlierName));
    };
  }

  private void applyCommands(RegistryCommand... commands) {
    Stream.of(commands).forEach(command -> registry.apply(command, 0));
  }

  private void assertRefused(RegistryCommand command, String expectedMessage) {
    assertThatThrownBy(() -> applyCommands(command))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static byte[] encodeState(Registry registry) {
    return CODEC.encode(registry.createSnapshot());
  }

  private static AddHost createHost(String key, String... agentIds) {
    return new AddHost(
        key,
        Optional.of("127.0.0.1:7410"),
        key,
        AgentTable.of(
            Stream.of(agentIds).map(id -> new AgentTable.Row(id, new byte[32], 8000)).toList()));
  }

  private static Invite createInvite(String tokenHash, String agentId, boolean replacesDevice) {
    return new Invite(
        List.of(new Invitation(tokenHash, agentId, 8000, EXPIRY_MILLIS, replacesDevice)));
  }

  private static Redeem createRedeem(
      String tokenHash, String key, int publicKeyByte, int... fallbackWatts) {
    return new Redeem(
        tokenHash,
        Optional.empty(),
        key,
        Arrays.copyOf(new byte[] {(byte) publicKeyByte}, 32),
        fallbackWatts);
  }

  private static AddCredential createCredential(String token, Role role) {
    return new AddCredential(new ApiCredential(token, role, Fingerprints.hashToken(token)));
  }
}
