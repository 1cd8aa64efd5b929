package org.treeplan.node.enrollment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.GatewayConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.InitialRegistry;
import org.treeplan.node.config.LedgerConfig;
import org.treeplan.node.config.ReplicaStore;
import org.treeplan.node.config.Secrets;
import org.treeplan.node.crypto.NativeCryptography;
import org.treeplan.node.raft.BootstrapMarker;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.transport.HostDirectory;
import org.treeplan.protocol.crypto.Cryptography;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.AgentTable;
import org.treeplan.protocol.registry.ApiCredential;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.runtime.Peers;

/**
 * Writes the credentials and configuration of a new cluster, offline. The stand-in hosts and the
 * first operator credential form the ledger's initial registry, so the processes may start in any
 * order and no run can see a partial roster.
 */
public final class Provisioner {
  private static final String OPERATOR_NAME = "operator";

  /** The two directories of a process, both inside {@code root}. */
  public record ProcessDirectory(Path root) {
    public Path getConfigDirectory() {
      return root.resolve("config");
    }

    public Path getDataDirectory() {
      return root.resolve("data");
    }
  }

  public record ProvisionedHost(ProcessDirectory directory, String apiToken) {}

  /** What was written. The lists are in the order of the input. */
  public record Deployment(
      Path operatorDirectory, List<ProcessDirectory> replicas, List<ProvisionedHost> hosts) {}

  private record HostKeys(
      Credentials credentials, List<byte[]> secrets, InitialRegistry.Host host) {}

  private final Path outputDirectory;
  private final ClusterConfig cluster;
  private final CertificateAuthority authority = CertificateAuthority.create();

  private Provisioner(Path outputDirectory, ClusterConfig cluster) {
    this.outputDirectory = outputDirectory.toAbsolutePath().normalize();
    this.cluster = cluster;
  }

  /**
   * Creates {@code operator}, {@code ledger-<index>} and one directory per host name in {@code
   * outputDirectory}. Writes nothing if the input is invalid or one of them exists.
   */
  public static Deployment provisionCluster(
      Path outputDirectory, ClusterConfig cluster, List<HostSpec> hosts) throws IOException {
    return provisionCluster(outputDirectory, cluster, hosts, List.of());
  }

  /** Also creates one directory per standalone gateway. Their numbers must count from 0. */
  public static Deployment provisionCluster(
      Path outputDirectory,
      ClusterConfig cluster,
      List<HostSpec> hosts,
      List<GatewayConfig> gateways)
      throws IOException {
    return new Provisioner(outputDirectory, cluster).writeDeployment(hosts, gateways);
  }

  private Deployment writeDeployment(List<HostSpec> hosts, List<GatewayConfig> gateways)
      throws IOException {
    Path operatorDirectory = resolveNewDirectory(OPERATOR_NAME);
    List<ProcessDirectory> replicaDirectories =
        IntStream.range(0, cluster.replicas().size())
            .mapToObj(index -> new ProcessDirectory(resolveNewDirectory("ledger-" + index)))
            .toList();
    hosts.forEach(host -> resolveNewDirectory(host.name()));

    List<HostKeys> keys =
        IntStream.range(0, hosts.size())
            .parallel()
            .mapToObj(host -> generateKeys(host, hosts.get(host)))
            .toList();
    List<RegistryCommand.AddGateway> addedGateways = new ArrayList<>();
    for (GatewayConfig gateway : gateways) {
      addedGateways.add(writeGateway(gateway));
    }
    String token = Secrets.generateToken();
    InitialRegistry initialRegistry =
        new InitialRegistry(
            ConfigFiles.VERSION,
            new ApiCredential(
                OPERATOR_NAME, ApiCredential.Role.OPERATOR, Fingerprints.hashToken(token)),
            keys.stream().map(HostKeys::host).toList(),
            addedGateways);
    Registry registry = initialRegistry.createRegistry();

    List<ProvisionedHost> provisionedHosts =
        IntStream.range(0, hosts.size())
            .parallel()
            .mapToObj(host -> writeHost(hosts.get(host), keys.get(host), registry))
            .toList();
    for (int index = 0; index < replicaDirectories.size(); index++) {
      writeReplica(index, replicaDirectories.get(index), initialRegistry);
    }
    new ClientConfig(ConfigFiles.VERSION, cluster.listApiAddresses(), token)
        .write(operatorDirectory, authority.getCertificate());
    return new Deployment(operatorDirectory, replicaDirectories, provisionedHosts);
  }

  private Path resolveNewDirectory(String name) {
    Path directory = outputDirectory.resolve(name);
    if (Files.exists(directory)) {
      throw new IllegalArgumentException(
          directory + " already exists, and its keys are never overwritten; use a new directory");
    }
    return directory;
  }

  private HostKeys generateKeys(int host, HostSpec spec) {
    List<byte[]> secrets =
        Stream.generate(Secrets::generateAgentSecret).limit(spec.agents().size()).toList();
    ThreadLocal<Cryptography> cryptography =
        ThreadLocal.withInitial(
            () -> NativeCryptography.create(authority.getCertificate().getPublicKey()));
    List<AgentTable.Row> rows =
        IntStream.range(0, secrets.size())
            .parallel()
            .mapToObj(
                index -> {
                  HostSpec.Agent agent = spec.agents().get(index);
                  return new AgentTable.Row(
                      agent.id(),
                      AgentIdentity.derivePublicKey(secrets.get(index), cryptography.get()),
                      agent.dailyWattHours());
                })
            .toList();
    Credentials credentials = authority.issueCredentials(host, listCertificateNames(spec));
    return new HostKeys(
        credentials,
        secrets,
        new InitialRegistry.Host(
            spec.name(),
            spec.transportAddress(),
            computeFingerprint(credentials),
            AgentTable.of(rows).withFloor(spec.minMoversFloor())));
  }

  private List<String> listCertificateNames(HostSpec spec) {
    return spec.transportAddress() == null
        ? List.of()
        : cluster.listCertifiableNames(spec.transportAddress());
  }

  private ProvisionedHost writeHost(HostSpec spec, HostKeys keys, Registry registry) {
    Registry.HostEntry entry = registry.findHostByKey(keys.host().keyFingerprint()).orElseThrow();
    HostConfig config =
        spec.createConfig(cluster, entry.host().number(), entry.firstAgent(), keys.secrets());
    ProcessDirectory directory = new ProcessDirectory(outputDirectory.resolve(spec.name()));
    try {
      keys.credentials().write(directory.getConfigDirectory());
      config.write(directory.getConfigDirectory());
      if (!registry.listGateways().isEmpty()) {
        DurableFiles.createDirectories(directory.getDataDirectory());
        new HostDirectory(
                new ReplicaStore(
                    cluster, directory.getConfigDirectory(), directory.getDataDirectory()))
            .replaceGateways(Reply.Gateways.read(registry));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new ProvisionedHost(directory, config.apiToken());
  }

  private RegistryCommand.AddGateway writeGateway(GatewayConfig config) throws IOException {
    Path configDirectory =
        new ProcessDirectory(resolveNewDirectory(config.name())).getConfigDirectory();
    Credentials credentials =
        authority.issueCredentials(
            Peers.getGatewayPeer(config.number()),
            cluster.listCertifiableNames(config.transportAddress()));
    credentials.write(configDirectory);
    config.write(configDirectory);
    return new RegistryCommand.AddGateway(
        config.name(), config.transportAddress().toString(), computeFingerprint(credentials));
  }

  private static String computeFingerprint(Credentials credentials) {
    return Fingerprints.hashBytes(credentials.certificate().getPublicKey().getEncoded());
  }

  private void writeReplica(int index, ProcessDirectory directory, InitialRegistry initialRegistry)
      throws IOException {
    Path configDirectory = directory.getConfigDirectory();
    LedgerConfig config = new LedgerConfig(ConfigFiles.VERSION, index, cluster);
    authority.write(configDirectory);
    config.issueCredentials(authority).write(configDirectory);
    initialRegistry.write(configDirectory);
    BootstrapMarker.create(configDirectory);
    config.write(configDirectory);
  }
}
