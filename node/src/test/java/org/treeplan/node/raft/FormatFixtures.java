package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.InitialRegistry;
import org.treeplan.node.config.LedgerConfig;
import org.treeplan.node.http.Json;
import org.treeplan.node.ledgerapi.DailySchedule;
import org.treeplan.node.ledgerapi.RunOptions;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.Submission;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.member.SelectionReader;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.AgentTable;
import org.treeplan.protocol.registry.ApiCredential;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.registry.Invitation;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/** Writes one sample of each stored format, for {@link StoredFormatTest}. */
final class FormatFixtures {
  static final String DATE = "2027-01-12";
  static final String SEGMENT = "log/current/log_inprogress_0";
  private static final int AGENTS_PER_HOST = 8;
  static final int HOST_COUNT = 3;

  private final List<Command> commands = new ArrayList<>();
  private final InitialRegistry registry =
      new InitialRegistry(
          ConfigFiles.VERSION,
          createCredential("operator"),
          IntStream.range(0, HOST_COUNT)
              .mapToObj(
                  host ->
                      new InitialRegistry.Host(
                          "host-" + host,
                          Endpoint.createLoopback(7410 + host),
                          "key-" + host,
                          createAgents(host)))
              .toList());
  private final LedgerState state = new LedgerState(registry.createRegistry(), HOST_COUNT);

  /** Has 256 plans, so that every token decrypts to one of them. */
  private final PlanSet plans =
      new PlanSet(
          IntStream.range(0, 256).mapToObj(plan -> new int[] {plan, -plan}).toArray(int[][]::new),
          IntStream.range(0, 256).asLongStream().toArray(),
          3,
          Optional.of(0.25));

  void writeFixtures(Path directory) throws IOException {
    DurableFiles.deleteRecursively(directory);
    var log = new LogDirectory(directory.resolve("log"));
    log.createEmpty();
    writeConfigs(directory);
    var store = new PlanStore(directory.resolve("plans"));
    store.submitPlans(
        0,
        DATE,
        new Submission(
            plans,
            IntStream.range(0, 256)
                .mapToObj(
                    plan -> new Submission.Annotation(Optional.of("p" + plan), Optional.of("[1]")))
                .toList()));

    applyRunCommands();
    applyRegistryCommands();
    for (int index = 0; index < commands.size(); index++) {
      log.appendCommand(
          new LogPosition(1, index - 1), LedgerFormat.encodeCommand(commands.get(index)));
    }
    DurableFiles.writeAtomically(
        directory.resolve("ledger.snapshot"), state.captureSnapshot()::writeTo);
  }

  private void writeConfigs(Path directory) throws IOException {
    var cluster =
        new ClusterConfig(
            List.of(
                new ClusterConfig.Replica(
                    Endpoint.createLoopback(7400),
                    Endpoint.createLoopback(7401),
                    Endpoint.createLoopback(7402))),
            ZoneId.of("Europe/Amsterdam"),
            900);
    registry.write(directory);
    new LedgerConfig(ConfigFiles.VERSION, 0, cluster).write(directory);
    new HostConfig(
            ConfigFiles.VERSION,
            0,
            "host-0",
            cluster,
            Endpoint.createLoopback(7410),
            Endpoint.createLoopback(7411),
            "example",
            List.of(createAgent(0)))
        .write(directory);
    ConfigFiles.writeFile(
        directory.resolve(ClientConfig.FILE_NAME),
        new ClientConfig(ConfigFiles.VERSION, cluster.listApiAddresses(), "operator"));
  }

  /** Leaves a final, an abandoned and an optimizing run. */
  private void applyRunCommands() {
    applyCommand(
        new Command.PutSetting(
            "schedule.v1",
            Json.format(
                new DailySchedule(
                    LocalTime.NOON, LocalTime.of(14, 30), LocalTime.of(15, 0), new RunOptions()))));
    long run = commitRound(1);
    applyCommand(new Command.FinalizeRun(run, 1));
    var selection = new Selection(0, Selection.Kind.PLAN, 7, plans.getWatts(7), Optional.of(plans));
    applyCommand(
        new Command.StoreBackups(
            run, List.of(new Command.Backup(0, createReader(run).encryptBackup(selection)))));
    commitRound(2);
    applyCommand(new Command.MarkRestored());
    applyCommand(new Command.FinalizeIfDue(commitRound(3)));
  }

  /** Opens a run, commits round 1 and returns {@code run}: at time 0, a run's key is its number. */
  private long commitRound(long run) {
    RunRequest request = createRequest(run);
    int agentCount = HOST_COUNT * AGENTS_PER_HOST;
    long[] total = new long[Aggregate.getWidth(2)];
    total[0] = 100;
    long digest = createAgent(0).toIdentity().computeDigest(run, plans);
    TokenTable joined = TokenTable.create(agentCount);
    joined.set(0, new Token(1, (byte) 42, digest, 5));
    applyCommand(new Command.OpenRun(request));
    applyCommand(new Command.ClaimEpoch(run, 0, 5, 11));
    applyCommand(new Command.OpenJoins(run, 1));
    applyCommand(
        new Command.CommitJoins(
            run, 1, createContent(total, joined, TokenTable.create(agentCount))));
    TokenTable moved = joined.copy();
    moved.set(0, new Token(9, (byte) 43, digest, 6));
    total[0] = 60;
    total[1] = 40;
    applyCommand(
        new Command.CommitRound(
            run,
            1,
            10,
            0,
            createContent(total, moved, joined),
            4,
            Optional.of(new Certificate(50, 1)),
            new byte[] {1, 2},
            Optional.empty()));
    return run;
  }

  private static Command.RoundContent createContent(
      long[] total, TokenTable tokens, TokenTable base) {
    return new Command.RoundContent(
        total.clone(),
        tokens.sumBlindedChecksums() - LinearChecksum.compute(total),
        tokens.computeUpdates(base),
        base.countJoined() == 0 ? 17_250 : 0,
        ZoneTotals.NONE,
        new long[0],
        ZoneTotals.NONE);
  }

  private void applyRegistryCommands() {
    List<Invitation> invitations =
        Stream.of("a", "b", "c")
            .map(id -> new Invitation(Fingerprints.hashToken(id), id, 9500, 1000, false))
            .toList();
    Stream.of(
            new RegistryCommand.AddHost("host-3", Optional.empty(), "key-3", createAgents(3)),
            new RegistryCommand.Invite(invitations),
            new RegistryCommand.CancelInvitations(invitations.subList(1, 2)),
            new RegistryCommand.Redeem(
                Fingerprints.hashToken("a"),
                Optional.empty(),
                "key-a",
                AgentIdentity.derivePublicKey(createAgent(99).secret()),
                new int[0]),
            new RegistryCommand.RotateKey("key-a", "key-a2"),
            new RegistryCommand.RevokeKey("key-3"),
            new RegistryCommand.RemoveAgent(1),
            new RegistryCommand.AddCredential(createCredential("second")),
            new RegistryCommand.RevokeCredential(Fingerprints.hashToken("second")))
        .map(Command.Administer::new)
        .forEach(this::applyCommand);
  }

  private void applyCommand(Command command) {
    Reply reply = Codec.of(Reply.class).decode(state.apply(LedgerFormat.encodeCommand(command), 0));
    assertThat(reply).isNotInstanceOf(Reply.Refused.class);
    commands.add(command);
  }

  private SelectionReader createReader(long run) {
    return new SelectionReader(
        createAgent(0).toIdentity(), (agent, date) -> List.of(plans), run, createRequest(run));
  }

  private static RunRequest createRequest(long nonce) {
    return new RunRequest(
        nonce,
        DATE,
        "UTC",
        0,
        900,
        StandardProfile.createShape(2),
        500_000,
        1_000_000,
        true,
        TreeSettings.create(4, 512, 2, 1),
        SearchSettings.create(Objective.of("peak")));
  }

  private static AgentConfig createAgent(int number) {
    return new AgentConfig(
        "home-" + number,
        number,
        Arrays.copyOf(new byte[] {(byte) number}, AgentIdentity.SECRET_BYTES),
        "example",
        17_250,
        2,
        false);
  }

  private static AgentTable createAgents(int host) {
    return AgentTable.of(
        IntStream.range(host * AGENTS_PER_HOST, (host + 1) * AGENTS_PER_HOST)
            .mapToObj(FormatFixtures::createAgent)
            .map(
                agent ->
                    new AgentTable.Row(
                        agent.id(), AgentIdentity.derivePublicKey(agent.secret()), 0))
            .toList());
  }

  private static ApiCredential createCredential(String name) {
    return new ApiCredential(name, ApiCredential.Role.OPERATOR, Fingerprints.hashToken(name));
  }
}
