package org.treeplan.node.hostapi;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.ocpp.CentralSystem;

/** The JDK's WebSocket client connects to a central system as a charger. */
@Timeout(120)
class OcppHandshakeTest extends HomeRoutesFixture {
  private static final String PASSWORD = "00112233445566778899aabbccddeeff01234567";

  private final CompletableFuture<String> response = new CompletableFuture<>();
  private AutoCloseable system;
  private int port;

  @BeforeEach
  void startSystem() throws Exception {
    try (var probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = probe.getLocalPort();
    }
    var charger = new OcppConfig.Charger("CP-1", PASSWORD, null, "car", 1, 3, 230, null);
    system =
        CentralSystem.start(
            new OcppConfig(1, Endpoint.createLoopback(port), List.of(charger)),
            List.of(AGENT),
            api.getDeviceControl(),
            () -> now,
            directory);
    waitUntil(this::isListening);
  }

  @AfterEach
  void stopSystem() throws Exception {
    system.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"short", "a-wrong-password-of-valid-length"})
  void aWrongPasswordIsReported(String password) throws Exception {
    assertThatThrownBy(() -> connectCharger(password.getBytes(US_ASCII)))
        .hasCauseInstanceOf(WebSocketHandshakeException.class);

    waitUntil(() -> fetchBody("/v1/status").contains("the charger CP-1 was refused"));
    assertThat(fetchBody("/health")).contains("degraded", "a charger").doesNotContain("CP-1");
  }

  @Test
  void takesAKeyAsBytesAndATimestampWithoutAnOffset() throws Exception {
    WebSocket socket = connectCharger(HexFormat.of().parseHex(PASSWORD));

    socket
        .sendText(
            """
            [2, "1", "StatusNotification", {"connectorId": 1, "errorCode": "NoError",
             "status": "Preparing", "timestamp": "2027-02-01T14:00:00"}]\
            """,
            true)
        .join();

    assertThat(response.get()).isEqualTo("[3,\"1\",{}]");
    socket.abort();
  }

  private WebSocket connectCharger(byte[] password) throws IOException {
    var credentials = new ByteArrayOutputStream();
    credentials.write("CP-1:".getBytes(US_ASCII));
    credentials.write(password);
    return HttpClient.newHttpClient()
        .newWebSocketBuilder()
        .subprotocols("ocpp1.6")
        .header(
            "Authorization",
            "Basic " + Base64.getEncoder().encodeToString(credentials.toByteArray()))
        .buildAsync(
            URI.create("ws://127.0.0.1:" + port + "/ocpp/CP-1"),
            new WebSocket.Listener() {
              @Override
              public @Nullable CompletionStage<?> onText(
                  WebSocket socket, CharSequence text, boolean isLast) {
                if (!text.toString().startsWith("[2")) {
                  response.complete(text.toString());
                }
                socket.request(1);
                return null;
              }
            })
        .join();
  }

  private String fetchBody(String path) {
    return server.sendRequest("GET", path, "a-token", "").body();
  }

  private boolean isListening() throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return socket.isConnected();
    } catch (ConnectException e) {
      return false;
    }
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(50);
    }
  }
}
