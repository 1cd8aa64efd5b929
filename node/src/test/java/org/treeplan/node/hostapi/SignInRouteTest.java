package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.SignInConfig;
import org.treeplan.node.enrollment.EnrollmentToken;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.protocol.registry.Fingerprints;

/** The client addresses are only arguments; nothing connects to them. */
class SignInRouteTest {
  private static final Endpoint ADDRESS = Endpoint.createLoopback(7411);
  private static final Instant EXPIRY = Instant.parse("2027-02-01T00:00:00Z");
  private static final String PHONE = "192.168.1.20";
  private static final String TOKEN = createToken("secret");

  @TempDir private Path directory;

  @BeforeEach
  void writeConfig() throws IOException {
    new SignInConfig(1, Fingerprints.hashToken("secret"), EXPIRY).write(directory);
  }

  @Test
  void exchangesTheTokenOnceAcrossRestarts() throws IOException {
    assertThat(exchangeToken(TOKEN, PHONE, EXPIRY)).isEqualTo("agent-token");
    assertThatThrownBy(() -> exchangeToken(TOKEN, PHONE, EXPIRY))
        .hasMessageContainingAll("already signed in", "enroll link");
  }

  @Test
  void usedTokenStaysUsedAfterTheDataDirectoryIsLost() throws IOException {
    exchangeToken(TOKEN, PHONE, EXPIRY);
    DurableFiles.deleteRecursively(directory);
    assertThatThrownBy(() -> exchangeToken(TOKEN, PHONE, EXPIRY))
        .hasMessageContainingAll("does not know", "enroll link");
  }

  @Test
  void onlyTheFirstRequestsKeyRepeatsTheExchange() throws IOException {
    assertThat(exchangeWithKey("first")).isEqualTo("agent-token");
    assertThat(exchangeWithKey("first")).isEqualTo("agent-token");
    for (String requestKey : List.of("second", "")) {
      assertThatThrownBy(() -> exchangeWithKey(requestKey))
          .hasMessageContaining("already signed in");
    }
  }

  @Test
  void aRefusedAttemptDoesNotConsumeTheToken() throws IOException {
    assertThatThrownBy(() -> exchangeToken(TOKEN, "203.0.113.5", EXPIRY))
        .hasMessageContaining("only from the home network");
    assertThatThrownBy(() -> exchangeToken(TOKEN, PHONE, EXPIRY.plusSeconds(1)))
        .hasMessageContaining("expired");
    assertThatThrownBy(() -> exchangeToken(createToken("other"), PHONE, EXPIRY))
        .hasMessageContaining("does not know");
    assertThatThrownBy(() -> exchangeToken(TOKEN.substring(0, 100), PHONE, EXPIRY))
        .hasMessageContaining("truncated");

    assertThat(exchangeToken(TOKEN, PHONE, EXPIRY)).isEqualTo("agent-token");
  }

  @Test
  void deletingTheFileDisablesTheExchange() throws IOException {
    Files.delete(directory.resolve(SignInConfig.FILE_NAME));
    assertThatThrownBy(() -> exchangeToken(TOKEN, PHONE, EXPIRY))
        .hasMessageContaining("does not know");
  }

  private String exchangeToken(String token, String client, Instant now) throws IOException {
    return createRoute().exchangeToken(token, "", InetAddress.getByName(client), now).apiToken();
  }

  private String exchangeWithKey(String requestKey) throws IOException {
    return createRoute()
        .exchangeToken(TOKEN, requestKey, InetAddress.getByName(PHONE), EXPIRY)
        .apiToken();
  }

  private SignInRoute createRoute() {
    return new SignInRoute("agent-token", directory);
  }

  private static String createToken(String secret) {
    return new EnrollmentToken(
            secret,
            List.of(ADDRESS),
            CertificateAuthority.create().getCertificate(),
            OptionalInt.of(5))
        .encode();
  }
}
