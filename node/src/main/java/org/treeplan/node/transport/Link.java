package org.treeplan.node.transport;

/** The output to one peer. Messages sent in one loop turn are coalesced and flushed at its end. */
abstract class Link {
  final TransportContext context;
  final SendQueue queue;
  private boolean isFlushScheduled;

  Link(TransportContext context) {
    this.context = context;
    queue = new SendQueue(context.outputBudget(), context.metrics());
  }

  void sendMessage(byte[] body, int length) {
    queue.addMessage(body, length);
    scheduleFlush();
  }

  final void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      context
          .scheduler()
          .addFlush(
              () -> {
                isFlushScheduled = false;
                flushQueue();
              });
    }
  }

  abstract void flushQueue();
}
