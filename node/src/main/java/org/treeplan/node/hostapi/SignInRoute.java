package org.treeplan.node.hostapi;

import io.javalin.http.Context;
import io.javalin.http.UnauthorizedResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.SignInConfig;
import org.treeplan.node.enrollment.EnrollmentToken;
import org.treeplan.node.http.Requests;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * Exchanges a home's enrollment token for its agent's API token. The operator knows the enrollment
 * token, so the exchange works once, until it expires, and only from a private address. See
 * journal/0345-first-sign-in.md.
 */
public final class SignInRoute {
  private static final Logger LOG = LoggerFactory.getLogger(SignInRoute.class);
  private static final String MARKER_PREFIX = "signed-in-";
  private static final String REMEDY =
      "; run 'treeplan enroll link' at the host for a sign-in link";

  record Credential(String apiToken) {}

  private final String apiToken;
  private final Path dataDirectory;

  public SignInRoute(String apiToken, Path dataDirectory) {
    this.apiToken = apiToken;
    this.dataDirectory = dataDirectory;
  }

  void signIn(Context context) throws IOException {
    context.json(
        exchangeToken(
            Requests.getBearerToken(context),
            Objects.requireNonNullElse(context.header("Idempotency-Key"), ""),
            InetAddress.getByName(context.ip()),
            Instant.now()));
  }

  /**
   * A client that has lost the response gets it again with the same nonempty {@code requestKey}.
   */
  synchronized Credential exchangeToken(
      String tokenText, String requestKey, InetAddress client, Instant now) throws IOException {
    if (!client.isLoopbackAddress()
        && !client.isSiteLocalAddress()
        && !client.isLinkLocalAddress()) {
      throw new RefusedException(
          Reason.FORBIDDEN,
          "the enrollment token signs in only from the home network, and this device's address is "
              + client.getHostAddress()
              + REMEDY);
    }
    String tokenHash = hashToken(tokenText);
    SignInConfig signIn =
        SignInConfig.readIfPresent(dataDirectory)
            .filter(stored -> stored.tokenHash().equals(tokenHash))
            .orElseThrow(
                () ->
                    new UnauthorizedResponse(
                        "this host does not know the enrollment token" + REMEDY));
    String markerName = MARKER_PREFIX + tokenHash;
    String keyHash = requestKey.isEmpty() ? "" : Fingerprints.hashToken(requestKey);
    requireUnused(dataDirectory.resolve(markerName), keyHash);
    if (now.isAfter(signIn.expiresAt())) {
      throw new UnauthorizedResponse("the enrollment token has expired" + REMEDY);
    }
    DurableFiles.writeAtomically(
        dataDirectory.resolve(markerName), keyHash.getBytes(StandardCharsets.UTF_8));
    LOG.info("{} signed in with the enrollment token", client.getHostAddress());
    return new Credential(apiToken);
  }

  private static void requireUnused(Path marker, String keyHash) throws IOException {
    try {
      if (!Files.readString(marker).equals(keyHash) || keyHash.isEmpty()) {
        throw new UnauthorizedResponse("the enrollment token has already signed in once" + REMEDY);
      }
    } catch (NoSuchFileException e) {
      // This directory has recorded no sign-in.
    }
  }

  private static String hashToken(String tokenText) {
    try {
      return Fingerprints.hashToken(EnrollmentToken.parse(tokenText).secret());
    } catch (IllegalArgumentException e) {
      throw new UnauthorizedResponse(String.valueOf(e.getMessage()));
    }
  }
}
