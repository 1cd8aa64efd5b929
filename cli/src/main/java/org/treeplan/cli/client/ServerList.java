package org.treeplan.cli.client;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.treeplan.node.config.Endpoint;

/** The addresses of an {@link ApiClient}. Those of the ledger follow its replicas. Thread-safe. */
final class ServerList {
  private final Optional<Consumer<List<Endpoint>>> changeListener;
  private volatile List<Endpoint> addresses;

  /** The list is fixed if there is no {@code changeListener}. */
  ServerList(List<Endpoint> addresses, Optional<Consumer<List<Endpoint>>> changeListener) {
    this.addresses = List.copyOf(addresses);
    this.changeListener = changeListener;
  }

  List<Endpoint> getAddresses() {
    return addresses;
  }

  /** {@code headerValue} has the current addresses, separated by commas. */
  synchronized void applyHeader(String headerValue) {
    List<Endpoint> current = Stream.of(headerValue.split(",", -1)).map(Endpoint::parse).toList();
    if (changeListener.isPresent() && !current.equals(addresses)) {
      addresses = current;
      changeListener.get().accept(current);
    }
  }
}
