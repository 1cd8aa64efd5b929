package org.treeplan.protocol.agent;

import java.util.function.Consumer;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;

/** Fetches the list of gateways and replicas whenever the ledger announces a different one. */
public final class GatewayListWatcher {
  private final LedgerClient ledger;
  private final Consumer<Reply.Gateways> listener;
  private int knownHash;
  private boolean isFetching;

  public GatewayListWatcher(
      LedgerClient ledger, Reply.Gateways known, Consumer<Reply.Gateways> listener) {
    this.ledger = ledger;
    this.listener = listener;
    knownHash = known.computeHash();
  }

  public void compareHash(int announcedHash) {
    if (announcedHash != knownHash) {
      fetchList();
    }
  }

  /** Asks any replica for the list, unless a request is pending. */
  public void fetchList() {
    if (!isFetching) {
      isFetching = true;
      ledger.call(new Query.GetGateways(), this::receiveReply);
    }
  }

  private void receiveReply(Reply reply) {
    isFetching = false;
    if (reply instanceof Reply.Gateways list) {
      knownHash = list.computeHash();
      listener.accept(list);
    }
  }
}
