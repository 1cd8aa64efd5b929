package org.treeplan.protocol.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Request;

/**
 * A ledger's real {@link BackupCatalog} behind a faulty network. A quarter of the uploads time out,
 * and before each request any earlier upload may arrive, for the first time or again.
 */
public final class TestBackupLedger {
  private final BackupCatalog catalog = new BackupCatalog(HeapBuffer::new);
  private final RandomGenerator random;
  private final List<Command.StoreBackups> sentCommands = new ArrayList<>();
  private final Set<Request> delayedCommands = Collections.newSetFromMap(new IdentityHashMap<>());

  public TestBackupLedger(RandomGenerator random) {
    this.random = random;
  }

  /** Empty if {@code request} gets no reply. */
  public Optional<Reply> answerRequest(Request request) {
    for (int count = sentCommands.isEmpty() ? 0 : random.nextInt(3); count > 0; count--) {
      catalog.storeBackups(sentCommands.get(random.nextInt(sentCommands.size())), run -> false);
    }
    if (request instanceof Query.GetBackupDates query) {
      return Optional.of(catalog.listDates(query.agents()));
    } else if (request instanceof Query.GetBackups query) {
      return Optional.of(new Reply.Backups(catalog.getBackups(query.date(), query.agents())));
    }
    var command = (Command.StoreBackups) request;
    if (delayedCommands.contains(command)) {
      return Optional.empty();
    }
    sentCommands.add(command);
    if (random.nextInt(4) == 0) {
      delayedCommands.add(command);
      return Optional.empty();
    }
    catalog.storeBackups(command, run -> false);
    return Optional.of(new Reply.Done());
  }
}
