package org.treeplan.testkit.fleet;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Pem;
import org.treeplan.node.tls.Tls;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.local.TestClusters;

/** Slow and greedy clients of real processes, beside a client that must still get its answers. */
@Timeout(600)
class ClientIsolationIT {
  /** Their frames exceed the input buffer, which is a quarter of the heap. */
  private static final int HOME_COUNT = 40;

  private static final int MAX_FRAME_BYTES = 1 << 20;
  private static final int FLOODING_HOME_COUNT = 8;
  private static final int WAITING_REQUEST_COUNT = 200;

  /** One with a long reply, a long one that awaits a quorum, and short ones of both kinds. */
  private static final List<Query> FLOOD_QUERIES =
      List.of(
          new Query.GetAgents(new int[Query.MAX_LOOKUP_COUNT]),
          new Query.GetJoin("x".repeat(MAX_FRAME_BYTES - 100), 0),
          new Query.GetAgents(new int[1]),
          new Query.GetGateways());

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private final ExitCleanup cleanup = new ExitCleanup();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private LocalCluster cluster;
  private List<String> agentIds;

  @BeforeEach
  void startCluster() throws Exception {
    PlanDirectory plans = TestClusters.writeHomes(directory, HOME_COUNT + 6);
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            TestClusters.createSpec(
                TestClusters.writeHomes(directory.resolve("stand-ins"), 6),
                3,
                false,
                List.of("-Xmx128m", "-XX:TieredStopAtLevel=1")),
            cleanup);
    List<HostSpec.Agent> homes =
        plans.agents().stream()
            .filter(agent -> !cluster.getSpec().plans().agents().contains(agent))
            .toList();
    agentIds = homes.stream().map(HostSpec.Agent::id).toList();
    for (Fleet.NewHome home :
        FleetEnrollment.inviteAgents(
            cluster.getLedgerClient(), TreeSettings.DEFAULT_MIN_MOVERS, homes, 0, homes.size())) {
      FleetEnrollment.joinCluster(
          cluster.getLedgerClient(), home, directory.resolve(home.agent().id()).resolve("config"));
    }
  }

  @AfterEach
  void stopCluster() throws IOException {
    executor.shutdownNow();
    try (cleanup) {
      cluster.requireAllAlive();
    }
  }

  @Test
  void answersALargeRequestBesideIncompleteFrames() throws Exception {
    for (int home = 1; home < HOME_COUNT; home++) {
      RawPeer peer = connectHome(home);
      peer.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(MAX_FRAME_BYTES).array());
      repeatWrite(peer, new byte[1], 100);
    }

    Reply reply =
        connectHome(0)
            .fetchReply(0, new Query.GetAgents(new int[MAX_FRAME_BYTES / Integer.BYTES - 100]));

    assertThat(reply.toString()).contains("exceeds the limit");
  }

  @Test
  void answersEveryRequestBesideFloodsWithAndWithoutAReader() throws Exception {
    for (int home = 1; home <= FLOODING_HOME_COUNT; home++) {
      RawPeer peer = connectHome(home);
      repeatWrite(
          peer, RawPeer.encodeRequest(home % 3, FLOOD_QUERIES.get(home % FLOOD_QUERIES.size())), 0);
      if (home > FLOODING_HOME_COUNT / 2) {
        startTask(
            () -> {
              peer.discardInput();
              return null;
            });
      }
    }
    RawPeer peer = connectHome(0);

    for (int index = 0; index < 100; index++) {
      assertThat(peer.fetchReply(index % 3, new Query.GetGateways()))
          .isInstanceOf(Reply.Gateways.class);
      Thread.sleep(50);
    }
  }

  @Test
  void servesHttpWhileRequestsWaitForAQuorum() throws Exception {
    List<ProcessEntry> replicas = cluster.getManifest().listProcesses(Role.LEDGER);
    replicas.subList(1, 3).forEach(cluster::killProcess);

    assertServedBesideWaitingRequests(replicas.get(0), "/v1/runs");
    assertServedBesideWaitingRequests(
        cluster.getManifest().listProcesses(Role.HOST).get(0), "/v1/runs/unknown/selections");
  }

  private void assertServedBesideWaitingRequests(ProcessEntry server, String path)
      throws Exception {
    List<Socket> waiting = new ArrayList<>();
    URI url = URI.create(server.url());
    var factory =
        Tls.createClientContext(
                Pem.readCertificate(Path.of(cluster.getManifest().caCertificate())),
                Certificates.ANY_PEER)
            .getSocketFactory();
    for (int index = 0; index <= WAITING_REQUEST_COUNT; index++) {
      var socket =
          cleanup.addResource((SSLSocket) factory.createSocket(url.getHost(), url.getPort()));
      socket.setSoTimeout(60_000);
      socket.setTcpNoDelay(true);
      socket.startHandshake();
      waiting.add(socket);
    }
    Socket other = waiting.remove(WAITING_REQUEST_COUNT);
    for (Socket socket : waiting) {
      sendRequest(socket, server, path);
    }
    sendRequest(other, server, "/openapi.yaml");

    assertThat(readStatus(other)).isEqualTo("HTTP/1.1 200");
    for (Socket socket : waiting) {
      assertThat(readStatus(socket)).isEqualTo("HTTP/1.1 503");
    }
  }

  private void sendRequest(Socket socket, ProcessEntry server, String path) throws IOException {
    String token =
        Objects.requireNonNullElse(server.token(), cluster.getManifest().operatorToken());
    socket
        .getOutputStream()
        .write(
            ("GET "
                    + path
                    + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
                    + token
                    + "\r\n\r\n")
                .getBytes(US_ASCII));
  }

  private static String readStatus(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII);
  }

  private RawPeer connectHome(int index) throws IOException {
    return cleanup.addResource(
        new RawPeer(directory.resolve(agentIds.get(index)).resolve("config")));
  }

  private void repeatWrite(RawPeer peer, byte[] bytes, int intervalMillis) {
    startTask(
        () -> {
          while (true) {
            peer.writeBytes(bytes);
            Thread.sleep(intervalMillis);
          }
        });
  }

  /** The server may disconnect such a client, so the failure of {@code task} is ignored. */
  private void startTask(Callable<?> task) {
    var unused = executor.submit(task);
  }
}
