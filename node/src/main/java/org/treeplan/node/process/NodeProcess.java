package org.treeplan.node.process;

import io.javalin.config.RoutesConfig;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.http.HttpApi;
import org.treeplan.node.http.HttpServer;
import org.treeplan.node.raft.SupersededLogException;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Tls;
import org.treeplan.node.transport.EventLoopScheduler;
import org.treeplan.node.transport.LinkFaults;
import org.treeplan.node.transport.PeerDirectory;
import org.treeplan.node.transport.Transport;
import org.treeplan.node.transport.TransportSettings;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.schema.Codec;

/**
 * A running host, gateway or ledger replica: the services that it has started, closed in reverse
 * order.
 */
public final class NodeProcess implements AutoCloseable {
  private static final Codec<Message> MESSAGE_CODEC = Codec.of(Message.class);
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

  /** Starts a host, a gateway or a replica. */
  @FunctionalInterface
  public interface Starter {
    NodeProcess startNode(ProcessSettings settings) throws IOException;
  }

  @FunctionalInterface
  interface Wiring {
    void startServices(NodeProcess process) throws IOException;
  }

  @FunctionalInterface
  interface Factory<T> {
    T create(NodeProcess process) throws IOException;
  }

  private final Deque<AutoCloseable> services = new ArrayDeque<>();
  private final CompletableFuture<Optional<IOException>> termination = new CompletableFuture<>();

  private NodeProcess() {}

  /** Runs {@code wiring}; if it throws, the services that it has added are closed. */
  static NodeProcess start(Wiring wiring) throws IOException {
    return create(
        process -> {
          wiring.startServices(process);
          return process;
        });
  }

  /** Like {@link #start}, but returns the result of {@code factory}. */
  static <T> T create(Factory<T> factory) throws IOException {
    NodeProcess process = new NodeProcess();
    try {
      return factory.create(process);
    } catch (IOException | RuntimeException | Error e) {
      process.close();
      throw e;
    }
  }

  /**
   * Starts several nodes concurrently in this JVM. Each has its own thread, connections, keys and
   * files. If one fails to start, all are closed.
   */
  public static NodeProcess startGroup(List<ProcessSettings> nodes, Starter starter)
      throws IOException {
    return start(
        group ->
            CompletableFuture.allOf(
                    nodes.stream()
                        .map(settings -> group.startMember(settings, starter))
                        .toArray(CompletableFuture<?>[]::new))
                .join());
  }

  private CompletableFuture<Void> startMember(ProcessSettings settings, Starter starter) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            superviseMember(addService(starter.startNode(settings)), settings, starter);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> new Thread(task, "start").start());
  }

  private void superviseMember(NodeProcess member, ProcessSettings settings, Starter starter) {
    var unused =
        member.termination.thenAccept(
            failure -> {
              if (failure.filter(SupersededLogException.class::isInstance).isPresent()) {
                new Thread(() -> restartMember(member, settings, starter), "restart").start();
              } else {
                failure.ifPresent(this::reportFailure);
              }
            });
  }

  private synchronized void restartMember(
      NodeProcess member, ProcessSettings settings, Starter starter) {
    if (services.remove(member)) {
      member.close();
      try {
        superviseMember(addService(starter.startNode(settings)), settings, starter);
      } catch (IOException | RuntimeException e) {
        reportFailure(new IOException("The replica cannot restart: " + e.getMessage(), e));
      }
    }
  }

  /** Blocks until {@link #close}, or throws the failure that has stopped a service. */
  public void awaitTermination() throws IOException {
    Optional<IOException> failure = termination.join();
    if (failure.isPresent()) {
      throw failure.get();
    }
  }

  @Override
  public synchronized void close() {
    while (!services.isEmpty()) {
      try {
        services.pop().close();
      } catch (Exception e) {
        LOG.warn("A service failed to close", e);
      }
    }
    termination.complete(Optional.empty());
  }

  synchronized <T extends AutoCloseable> T addService(T service) {
    services.push(service);
    return service;
  }

  Transport<Message> addTransport(
      Credentials credentials,
      EventLoopScheduler scheduler,
      PeerDirectory directory,
      TransportSettings settings,
      LinkFaults faults)
      throws IOException {
    return addService(
        new Transport<>(MESSAGE_CODEC, credentials, scheduler, directory, settings, faults));
  }

  void reportFailure(IOException failure) {
    termination.complete(Optional.of(failure));
  }

  /**
   * Serves {@code api} together with {@code extraRoutes} and the metrics of {@code transport} and
   * {@code drops}.
   */
  void startHttpServer(
      InetSocketAddress address,
      Credentials credentials,
      HttpApi api,
      Transport<?> transport,
      DropCounter drops,
      Consumer<RoutesConfig> extraRoutes) {
    addService(
        HttpServer.start(
            address,
            Tls.createContext(credentials, Certificates.ANY_PEER),
            api,
            extraRoutes,
            registry -> registerMetrics(registry, transport, drops)));
  }

  private static void registerMetrics(
      MeterRegistry registry, Transport<?> transport, DropCounter drops) {
    transport.registerMetrics(registry);
    for (DropReason reason : DropReason.values()) {
      FunctionCounter.builder(
              "treeplan.protocol.dropped.messages", drops, counter -> counter.getCount(reason))
          .description("Messages that the protocol dropped or refused")
          .tag("reason", reason.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
  }
}
