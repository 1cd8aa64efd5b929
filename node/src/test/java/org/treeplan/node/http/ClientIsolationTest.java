package org.treeplan.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Tls;

/** A server with a 64 MB heap answers while other clients stall or hold connections. */
class ClientIsolationTest {
  private static final String HEADERS =
      " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer x\r\n";

  private final CertificateAuthority authority = CertificateAuthority.create();
  private final SSLSocketFactory tls =
      Tls.createClientContext(authority.getCertificate(), Certificates.ANY_PEER).getSocketFactory();
  private final List<Socket> sockets = new ArrayList<>();

  /** Kept reachable, because finalization closes a TLS socket. */
  @SuppressWarnings("ModifiedButNotUsed")
  private final List<Socket> tlsSockets = new ArrayList<>();

  private Process server;
  private int port;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    authority.issueCredentials(0, List.of()).write(directory);
    server =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeapServer.class.getName(),
                directory.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    port = Integer.parseInt(server.inputReader(UTF_8).readLine());
  }

  @AfterEach
  void stopServer() throws IOException {
    server.destroyForcibly().onExit().join();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void answersDuringStalledHandshakesAndHeaders() throws IOException {
    for (int i = 0; i < 32; i++) {
      sendText("GET /health" + HEADERS);
    }
    for (int i = 0; i < 4200; i++) {
      openSocket();
    }
    assertHealthy();
  }

  @Test
  void answersDuringStalledUploads() throws IOException {
    for (int i = 0; i < 32; i++) {
      sendText("POST /upload" + HEADERS + "Content-Length: 100\r\n\r\nx");
    }
    assertHealthy();
  }

  @Test
  void answersWhenIncompleteUploadsExceedTheHeap() throws IOException {
    String request =
        "POST /upload" + HEADERS + "Content-Length: 2000001\r\n\r\n" + "x".repeat(2_000_000);
    int sentCount = 0;
    for (int i = 0; i < 48; i++) {
      try {
        sendText(request);
        sentCount++;
      } catch (IOException expected) {
        // The server may evict the connection during the upload.
      }
    }
    assertThat(sentCount).isPositive();
    assertHealthy();
  }

  @Test
  void answersWhenUnreadResponsesExceedTheHeap() throws IOException {
    for (int i = 0; i < 32; i++) {
      assertSuccess(sendText(("GET /download" + HEADERS + "\r\n").repeat(2)));
    }
    assertHealthy();
  }

  @Test
  void answersBesideIdleConnections() throws IOException {
    for (int i = 0; i < 700; i++) {
      assertSuccess(sendText(("GET /health" + HEADERS + "\r\n").repeat(2)));
    }
  }

  private void assertHealthy() throws IOException {
    assertSuccess(sendText("GET /health" + HEADERS + "\r\n"));
  }

  private static void assertSuccess(Socket socket) throws IOException {
    String expected = "HTTP/1.1 200";
    assertThat(socket.getInputStream().readNBytes(expected.length()))
        .asString(UTF_8)
        .isEqualTo(expected);
  }

  private Socket sendText(String text) throws IOException {
    Socket socket = tls.createSocket(openSocket(), "localhost", port, false);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    tlsSockets.add(socket);
    return socket;
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(4096);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(15_000);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    return socket;
  }
}
