package org.treeplan.testkit.ledger;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.math.ec.ECPoint;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.node.enrollment.EnrollmentBodies;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Pem;
import org.treeplan.node.tls.Tls;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.registry.Invitation;
import org.treeplan.protocol.registry.RegistryCommand;

/**
 * Invites and enrolls homes over the HTTP API, with keys that cost the client almost nothing. It
 * uses plain TLS sockets, because the JDK's HTTP client needs more CPU time than the ledger.
 */
final class SyntheticEnrollment {
  private static final int CONNECTION_COUNT = 255;
  private static final int POINT_BYTES = 65;
  private static final Pattern CONTENT_LENGTH = Pattern.compile("(?i)content-length: (\\d+)");

  private final ClusterClient cluster;
  private final String[] secrets;
  private final AtomicInteger nextHome = new AtomicInteger();

  SyntheticEnrollment(ClusterClient cluster, int homeCount) {
    this.cluster = cluster;
    secrets = new String[homeCount];
  }

  /**
   * Returns the log entries of {@code homeCount} enrollments, for a test that skips the HTTP API.
   */
  static Stream<Command> createCommands(int homeCount, long nowMillis) {
    int batchSize = EnrollmentBodies.MAX_INVITEE_COUNT;
    return IntStream.iterate(0, first -> first < homeCount, first -> first + batchSize)
        .mapToObj(
            first ->
                IntStream.range(first, Math.min(homeCount, first + batchSize))
                    .mapToObj(
                        home ->
                            new Invitation(
                                Fingerprints.hashToken("token " + home),
                                SyntheticRun.getAgentId(home),
                                8000L + home % 4000,
                                nowMillis + Duration.ofDays(30).toMillis(),
                                false))
                    .toList())
        .flatMap(
            invitations ->
                Stream.of(
                    new Command.Administer(new RegistryCommand.Invite(invitations)),
                    new Command.RedeemInvitations(
                        invitations.stream().map(SyntheticEnrollment::createRedemption).toList())));
  }

  private static RegistryCommand.Redeem createRedemption(Invitation invitation) {
    String key = Fingerprints.hashToken(invitation.agentId());
    return new RegistryCommand.Redeem(
        invitation.tokenHash(),
        Optional.empty(),
        key,
        HexFormat.of().parseHex(key),
        new int[0],
        GridDefinition.MIN_NODE_MOVERS);
  }

  /** Reads the output of {@code enroll invite --csv}, whose rows are in the order of the homes. */
  void readTokens(Path file) throws IOException {
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      reader.readLine();
      for (int home = 0; home < secrets.length; home++) {
        secrets[home] = reader.readLine().split("\\.", 3)[1];
      }
    }
  }

  void enrollHomes() throws IOException {
    List<ProcessEntry> replicas = cluster.getManifest().listProcesses(ClusterManifest.Role.LEDGER);
    SocketFactory sockets =
        Tls.createClientContext(
                Pem.readCertificate(Path.of(cluster.getManifest().caCertificate())),
                Certificates.REPLICAS)
            .getSocketFactory();
    ConcurrentCalls.mapItems(
        IntStream.range(0, CONNECTION_COUNT).boxed().toList(),
        CONNECTION_COUNT,
        index -> {
          URI url = URI.create(replicas.get(index % replicas.size()).url());
          try (Socket socket = sockets.createSocket(url.getHost(), url.getPort())) {
            socket.setTcpNoDelay(true);
            enrollRemainingHomes(socket, url);
          }
          return index;
        });
  }

  /** Each TLS key is the previous one plus the curve's generator. */
  private void enrollRemainingHomes(Socket socket, URI url) throws IOException {
    byte[] tlsKey = Certificates.generateKeyPair().getPublic().getEncoded();
    int pointOffset = tlsKey.length - POINT_BYTES;
    ECPoint generator = CustomNamedCurves.getByName("secp256r1").getG();
    ECPoint point =
        generator.getCurve().decodePoint(Arrays.copyOfRange(tlsKey, pointOffset, tlsKey.length));
    InputStream input = new BufferedInputStream(socket.getInputStream());
    for (int home; (home = nextHome.getAndIncrement()) < secrets.length; ) {
      point = point.add(generator).normalize();
      System.arraycopy(point.getEncoded(false), 0, tlsKey, pointOffset, POINT_BYTES);
      String body =
          "{\"tls_public_key\":\""
              + Base64.getEncoder().encodeToString(tlsKey)
              + "\",\"agent_public_key\":\""
              + Base64.getEncoder().encodeToString(point.getAffineXCoord().getEncoded())
              + "\"}";
      String request =
          "POST /v1/enrollments HTTP/1.1\r\nHost: "
              + url.getAuthority()
              + "\r\nAuthorization: Bearer "
              + secrets[home]
              + "\r\nContent-Length: "
              + body.length()
              + "\r\n\r\n"
              + body;
      String response;
      do {
        socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
        response = readResponse(input);
      } while (response.startsWith("HTTP/1.1 503 "));
      if (!response.startsWith("HTTP/1.1 200 ")
          || !response.contains(SyntheticRun.getAgentId(home))) {
        throw new IOException("home " + home + " was not enrolled: " + response);
      }
    }
  }

  private static String readResponse(InputStream input) throws IOException {
    StringBuilder text = new StringBuilder();
    while (text.indexOf("\r\n\r\n", text.length() - 4) < 0) {
      int next = input.read();
      if (next < 0) {
        throw new EOFException("incomplete response: " + text);
      }
      text.append((char) next);
    }
    Matcher length = CONTENT_LENGTH.matcher(text);
    if (!length.find()) {
      throw new IOException("the response has no Content-Length: " + text);
    }
    return text
        + new String(
            input.readNBytes(Integer.parseInt(length.group(1))), StandardCharsets.ISO_8859_1);
  }
}
