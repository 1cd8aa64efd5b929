package org.treeplan.node.transport;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.regex.Pattern;
import org.treeplan.protocol.schema.Codec;

/** What a peer reports about itself, in the message that follows HELLO. */
record PeerInfo(String softwareVersion) {
  /** Bounds what is buffered for a peer that is not yet authorized. */
  static final int MAX_BYTES = 4096;

  private static final Pattern VERSION_PATTERN = Pattern.compile("[\\w.+-]{1,64}");
  private static final Codec<PeerInfo> CODEC = Codec.of(PeerInfo.class);

  static final PeerInfo LOCAL =
      new PeerInfo(
          Objects.requireNonNullElse(
              PeerInfo.class.getPackage().getImplementationVersion(), "unpackaged"));

  PeerInfo {
    if (!VERSION_PATTERN.matcher(softwareVersion).matches()) {
      throw new IllegalArgumentException("softwareVersion must match " + VERSION_PATTERN);
    }
  }

  static PeerInfo decode(ByteBuffer body) {
    byte[] bytes = new byte[body.remaining()];
    body.get(bytes);
    return CODEC.decode(bytes);
  }

  /** Appends the HELLO frame and this message to {@code output}, and returns it. */
  ByteBuf writeHello(ByteBuf output) {
    byte[] body = CODEC.encode(this);
    return output.writeInt(Frames.HELLO).writeInt(body.length).writeBytes(body);
  }
}
