package org.treeplan.node.process;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;
import org.treeplan.node.config.Endpoint;

/**
 * The command-line settings of a host, a gateway or a ledger replica.
 *
 * @param transportAddress replaces the configured interface and port for peers' connections; a host
 *     has none
 * @param apiAddress replaces the configured interface and port of the HTTP API
 * @param enablesFaultInjection serves /v1/faults, for tests and benchmarks. Off by default because
 *     an API token can then take agents offline; see journal/0027-fault-injection.md
 */
public record ProcessSettings(
    Path configDirectory,
    Path dataDirectory,
    Optional<Endpoint> transportAddress,
    Optional<Endpoint> apiAddress,
    boolean enablesFaultInjection) {
  InetSocketAddress getTransportBindAddress(Endpoint configured) {
    return transportAddress.map(Endpoint::toSocketAddress).orElseGet(configured::toBindAddress);
  }

  InetSocketAddress getApiBindAddress(Endpoint configured) {
    return apiAddress.map(Endpoint::toSocketAddress).orElseGet(configured::toBindAddress);
  }
}
