package org.treeplan.node.transport;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into {@link Frames}. Only a frame that spans input buffers is copied. */
final class FrameReader {
  /** Receives frames in stream order. */
  interface Listener {
    void onControlFrame(int header);

    /** Called before the body is buffered; throws to refuse the stream. */
    void onMessageHeader(int length);

    /** {@code body} is valid only during the call. */
    void onMessage(ByteBuffer body);

    void onMessageSkipped(int length);
  }

  private final Supplier<InputBudget> budget;
  private final Listener listener;
  private int header;
  private int headerByteCount;
  private int missingBodyBytes;

  /** Null between frames, and while a body is being skipped. */
  private @Nullable ByteBuf partialBody;

  /** The result of {@code budget} must not change after the first message header. */
  FrameReader(Supplier<InputBudget> budget, Listener listener) {
    this.budget = budget;
    this.listener = listener;
  }

  /** Consumes all of {@code input} without releasing it. */
  void readFrames(ByteBuf input) {
    while (input.isReadable()) {
      if (missingBodyBytes > 0) {
        continueBody(input);
      } else if (headerByteCount == 0 && input.isReadable(Frames.HEADER_BYTES)) {
        startFrame(input.readInt(), input);
      } else {
        header = header << Byte.SIZE | input.readUnsignedByte();
        if (++headerByteCount == Frames.HEADER_BYTES) {
          headerByteCount = 0;
          startFrame(header, input);
        }
      }
    }
  }

  void releaseBuffer() {
    if (partialBody != null) {
      budget.get().releaseFrame(this);
      partialBody.release();
      partialBody = null;
    }
  }

  /** Drops the buffered part of the current frame, and skips the rest when it arrives. */
  void skipFrame() {
    int length = Objects.requireNonNull(partialBody).maxCapacity();
    releaseBuffer();
    listener.onMessageSkipped(length);
  }

  private void startFrame(int length, ByteBuf input) {
    if (length <= 0) {
      listener.onControlFrame(length);
      return;
    }

    listener.onMessageHeader(length);
    if (input.isReadable(length)) {
      listener.onMessage(input.internalNioBuffer(input.readerIndex(), length).slice());
      input.skipBytes(length);
      return;
    }
    missingBodyBytes = length;
    if (budget.get().reserveFrame(this, length)) {
      partialBody = input.alloc().ioBuffer(length, length);
    } else {
      listener.onMessageSkipped(length);
    }
  }

  private void continueBody(ByteBuf input) {
    int byteCount = Math.min(missingBodyBytes, input.readableBytes());
    missingBodyBytes -= byteCount;
    if (partialBody == null) {
      input.skipBytes(byteCount);
      return;
    }
    partialBody.writeBytes(input, byteCount);
    if (missingBodyBytes == 0) {
      listener.onMessage(partialBody.nioBuffer());
      releaseBuffer();
    }
  }
}
