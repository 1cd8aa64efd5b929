package org.treeplan.node.transport;

import io.netty.buffer.ByteBuf;

/** A node's link to itself. Messages are encoded here too, so agents on a host share no arrays. */
final class LocalLink extends Link {
  LocalLink(TransportContext context) {
    super(context);
  }

  @Override
  void flushQueue() {
    while (queue.getBatchCount() > 0) {
      ByteBuf frames = queue.takeBatch();
      context.scheduler().addLocalInput(() -> deliverBatch(frames));
    }
  }

  private void deliverBatch(ByteBuf frames) {
    try {
      while (frames.isReadable()) {
        int length = frames.readInt();
        context
            .receiver()
            .receive(context.localPeer(), frames.nioBuffer(frames.readerIndex(), length));
        frames.skipBytes(length);
      }
    } finally {
      frames.release();
    }
  }
}
