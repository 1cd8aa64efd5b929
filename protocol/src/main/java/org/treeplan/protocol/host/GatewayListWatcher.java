package org.treeplan.protocol.host;

import java.util.List;
import java.util.function.Consumer;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.GatewayRecord;

/** Fetches the list of standalone gateways whenever the ledger announces a different one. */
final class GatewayListWatcher {
  private final LedgerClient ledger;
  private final Consumer<List<GatewayRecord>> listener;
  private int knownHash;
  private boolean isFetching;

  GatewayListWatcher(
      LedgerClient ledger, List<GatewayRecord> known, Consumer<List<GatewayRecord>> listener) {
    this.ledger = ledger;
    this.listener = listener;
    knownHash = GatewayRecord.computeListHash(known);
  }

  void compareHash(int announcedHash) {
    if (announcedHash != knownHash && !isFetching) {
      isFetching = true;
      ledger.call(new Query.GetGateways(), this::receiveReply);
    }
  }

  private void receiveReply(Reply reply) {
    isFetching = false;
    if (reply instanceof Reply.Gateways list) {
      knownHash = GatewayRecord.computeListHash(list.gateways());
      listener.accept(list.gateways());
    }
  }
}
