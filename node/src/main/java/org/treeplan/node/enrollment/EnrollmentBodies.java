package org.treeplan.node.enrollment;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.tls.Certificates;
import org.treeplan.protocol.crypto.Keys;

/** The JSON bodies of the enrollment routes. Byte arrays are Base64. */
public final class EnrollmentBodies {
  public static final int MAX_INVITEE_COUNT = 1000;
  public static final int AGENT_PAGE_SIZE = 5000;

  private EnrollmentBodies() {}

  public record Invitee(String agentId, Long dailyWattHours) {
    public Invitee {
      Arguments.requirePresent("agent_id", agentId);
      Arguments.requirePresent("daily_watt_hours", dailyWattHours);
    }
  }

  public record InviteRequest(List<Invitee> agents) {
    public InviteRequest {
      Arguments.requirePresent("agents", agents);
      agents.forEach(agent -> Arguments.requirePresent("an element of agents", agent));
      if (agents.size() > MAX_INVITEE_COUNT) {
        throw new IllegalArgumentException(
            "agents has " + agents.size() + " elements, expected at most " + MAX_INVITEE_COUNT);
      }
    }
  }

  public record IssuedToken(String agentId, String token, Instant expiresAt) {}

  /** Holds no token for an agent that is already enrolled. */
  public record InviteResponse(List<IssuedToken> invitations) {}

  public record JoinRequest(
      byte[] tlsPublicKey,
      byte[] agentPublicKey,
      @Nullable Endpoint address,
      int[] fallbackWatts,
      @Nullable Integer minMovers) {
    public JoinRequest {
      if (minMovers != null) {
        Arguments.requirePositive("min_movers", minMovers);
      }
      fallbackWatts = Objects.requireNonNullElse(fallbackWatts, new int[0]);
      Arguments.requirePresent("agent_public_key", agentPublicKey);
      requireTlsKey("tls_public_key", tlsPublicKey);
      if (agentPublicKey.length != Keys.KEY_BYTES) {
        throw new IllegalArgumentException(
            "agent_public_key has " + agentPublicKey.length + " bytes, expected " + Keys.KEY_BYTES);
      }
      if (!Keys.isValidPublicKey(agentPublicKey)) {
        throw new IllegalArgumentException(
            "agent_public_key is a low-order X25519 point, with which no key can be agreed");
      }
    }
  }

  public record JoinResponse(
      String agentId, int agentNumber, int hostNumber, String certificate, ClusterConfig cluster) {}

  /** Is authenticated by {@code signature}, which the old key makes over the new one. */
  public record RenewRequest(byte[] oldTlsPublicKey, byte[] tlsPublicKey, byte[] signature) {
    public RenewRequest {
      requireTlsKey("old_tls_public_key", oldTlsPublicKey);
      requireTlsKey("tls_public_key", tlsPublicKey);
      Arguments.requirePresent("signature", signature);
    }
  }

  public record RenewResponse(String certificate) {}

  public record AgentView(
      String agentId,
      int agentNumber,
      long dailyWattHours,
      String host,
      @Nullable String address,
      boolean revoked) {}

  public record AgentPage(List<AgentView> agents) {}

  /** The client generates the token, so a retry is idempotent and the ledger never stores it. */
  public record CredentialRequest(
      Boolean readOnly,
      String tokenSha256,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(contentNulls = Nulls.FAIL)
          List<String> nodeIds) {
    public CredentialRequest {
      nodeIds = Objects.requireNonNullElse(nodeIds, List.of());
      Arguments.requirePresent("read_only", readOnly);
      Arguments.requirePresent("token_sha256", tokenSha256);
      if (!tokenSha256.matches("[0-9a-f]{64}")) {
        throw new IllegalArgumentException("token_sha256 is not 64 lowercase hexadecimal digits");
      }
      if (!readOnly && !nodeIds.isEmpty()) {
        throw new IllegalArgumentException("node_ids requires that read_only is true");
      }
    }
  }

  public record CredentialView(
      String name,
      boolean readOnly,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<String> nodeIds) {}

  public record CredentialList(List<CredentialView> credentials) {}

  public record GatewayRequest(Endpoint address, byte[] tlsPublicKey) {
    public GatewayRequest {
      Arguments.requirePresent("address", address);
      requireTlsKey("tls_public_key", tlsPublicKey);
    }
  }

  public record GatewayResponse(int number, String certificate, ClusterConfig cluster) {}

  public record GatewayView(String name, String address) {}

  public record GatewayList(List<GatewayView> gateways) {}

  private static void requireTlsKey(String name, byte[] encodedKey) {
    Arguments.requirePresent(name, encodedKey);
    Certificates.decodePublicKey(encodedKey);
  }
}
