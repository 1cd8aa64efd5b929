package org.treeplan.testkit.fleet;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Tls;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Request;
import org.treeplan.protocol.schema.Codec;

/** A host's connection to the first replica, whose reads and writes the test controls. */
final class RawPeer implements Closeable {
  private static final Codec<Message> CODEC = Codec.of(Message.class);
  private static final int TIMEOUT_MILLIS = 30_000;

  private final Socket socket;
  private final DataInputStream input;

  RawPeer(Path configDirectory) throws IOException {
    socket =
        Tls.createContext(Credentials.read(configDirectory), Certificates.ANY_PEER)
            .getSocketFactory()
            .createSocket();
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    // Otherwise closing would wait for a blocked writer.
    socket.setSoLinger(true, 0);
    socket.connect(
        HostConfig.read(configDirectory)
            .cluster()
            .replicas()
            .get(0)
            .transportAddress()
            .toSocketAddress());
    input = new DataInputStream(socket.getInputStream());
    int hello = input.readInt();
    writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(hello).array());
    writeBytes(createFrame(input.readNBytes(input.readInt())));
  }

  static byte[] encodeRequest(int replicaIndex, Request request) {
    return createFrame(
        CODEC.encode(
            new Message.Forwarded(
                Certificates.getReplicaPeer(replicaIndex), new Call.LedgerRequest(1, request))));
  }

  void writeBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  /** Sends {@code request} once, so a dropped request or reply causes a timeout. */
  Reply fetchReply(int replicaIndex, Request request) throws IOException {
    writeBytes(encodeRequest(replicaIndex, request));
    while (true) {
      int length = input.readInt();
      if (length > 0
          && CODEC.decode(input.readNBytes(length)) instanceof Message.Forwarded forwarded
          && forwarded.call() instanceof Call.LedgerResponse response) {
        return response.reply();
      }
    }
  }

  void discardInput() throws IOException {
    input.transferTo(OutputStream.nullOutputStream());
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static byte[] createFrame(byte[] body) {
    return ByteBuffer.allocate(Integer.BYTES + body.length).putInt(body.length).put(body).array();
  }
}
