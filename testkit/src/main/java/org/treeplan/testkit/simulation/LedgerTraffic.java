package org.treeplan.testkit.simulation;

import java.util.Optional;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Request;

/** Reads a host's ledger call from a message, whether the host has sent it or its gateway. */
public final class LedgerTraffic {
  private LedgerTraffic() {}

  /** Returns the request that a host sends, or whose prefetched reply it receives. */
  public static Optional<Request> findRequest(Message message) {
    if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.LedgerRequest request) {
      return Optional.of(request.request());
    }
    return message instanceof Message.RunUpdate update
        ? Optional.of(update.query())
        : Optional.empty();
  }

  public static Optional<Reply> findReply(Message message) {
    if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.LedgerResponse response) {
      return Optional.of(response.reply());
    }
    return message instanceof Message.RunUpdate update
        ? Optional.of(update.reply())
        : Optional.empty();
  }
}
