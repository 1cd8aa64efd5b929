package org.treeplan.cli.local;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.ledgerapi.ReplicaView;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Pem;
import org.treeplan.node.tls.Tls;

/** Calls the HTTP APIs of the processes in a manifest. Thread-safe. */
public class ClusterClient {
  public static final int MAX_CONCURRENT_HOSTS = 256;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
  private static final long POLL_INTERVAL_MILLIS = 50;

  /** A blocking call to one host. */
  public interface HostCall<R> {
    R apply(ProcessEntry host, ApiClient client) throws IOException, InterruptedException;
  }

  private final ClusterManifest manifest;
  private final ApiClient ledgerClient;

  public ClusterClient(ClusterManifest manifest) throws IOException {
    this.manifest = manifest;
    ledgerClient =
        new ApiClient(
            Tls.createClientContext(
                Pem.readCertificate(Path.of(manifest.caCertificate())), Certificates.ANY_PEER),
            manifest.listProcesses(Role.LEDGER).stream().map(ClusterClient::getEndpoint).toList(),
            manifest.operatorToken());
  }

  public ClusterManifest getManifest() {
    return manifest;
  }

  /** Returns an operator client that fails over between the replicas. */
  public ApiClient getLedgerClient() {
    return ledgerClient;
  }

  /** Returns a client of one process, with the host's token or the operator's. */
  public ApiClient getClient(ProcessEntry process) {
    return ledgerClient.withServer(
        getEndpoint(process),
        Objects.requireNonNullElse(process.token(), manifest.operatorToken()));
  }

  /** Calls all hosts concurrently, and returns the results in host order. */
  public <R> List<R> callHosts(HostCall<R> call) {
    return callHosts(manifest.listProcesses(Role.HOST), call);
  }

  public <R> List<R> callHosts(List<ProcessEntry> hosts, HostCall<R> call) {
    return ConcurrentCalls.mapItems(
        hosts, MAX_CONCURRENT_HOSTS, host -> call.apply(host, getClient(host)));
  }

  public ProcessEntry findLeader() throws IOException, InterruptedException {
    List<ReplicaView> replicas =
        ledgerClient.sendJson("GET", "/v1/replicas", null, ReplicaView.Listing.class).replicas();
    int index = replicas.stream().map(ReplicaView::state).toList().indexOf("leader");
    if (index < 0) {
      throw new IOException("the ledger has no leader: " + replicas);
    }
    return manifest.listProcesses(Role.LEDGER).get(index);
  }

  static Endpoint getEndpoint(ProcessEntry process) {
    return Endpoint.parse(URI.create(process.url()).getAuthority());
  }

  /** Throws an exception with the end of the log if a process that this one started has exited. */
  public void requireAllAlive() throws IOException {}

  /** Returns the body of the first successful health check. */
  protected final byte[] waitUntilHealthy(ProcessEntry process)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      requireAllAlive();
      try {
        // The client retries for many seconds, which would delay the report of a failed start.
        try (Socket socket = new Socket()) {
          socket.connect(getEndpoint(process).toSocketAddress());
        }
        return getClient(process).sendRequest("GET", "/health", null);
      } catch (IOException error) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              process.name()
                  + " did not start within "
                  + START_TIMEOUT.toSeconds()
                  + " s: "
                  + error.getMessage(),
              error);
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    }
  }
}
