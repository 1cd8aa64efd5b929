package org.treeplan.node.http;

import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.io.content.ByteBufferContentSource;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.runtime.ConnectionBudget;
import org.treeplan.node.runtime.FatalErrors;

/**
 * One request and its response. The route runs after the whole body has arrived and writes to
 * memory, so no thread waits for a client. The connection is evictable except while the route runs.
 */
final class BufferedExchange extends Response.Wrapper {
  /** Holds the body as bytes, or the {@link Throwable} that ended it; unset if it is too large. */
  static final String BODY_ATTRIBUTE = "treeplan.body";

  private final Callback completion;
  private final Handler routes;
  private final ConnectionBudget.Lease lease;
  private final long maxResponseChargeBytes;
  private final List<ByteBuffer> output = new ArrayList<>();
  private ByteArrayBuilder input = new ByteArrayBuilder(0);

  /** {@code maxResponseChargeBytes} keeps a response larger than the budget deliverable. */
  BufferedExchange(
      Request request,
      Response response,
      Callback completion,
      Handler routes,
      ConnectionBudget.Lease lease,
      long maxResponseChargeBytes) {
    super(request, response);
    this.completion = completion;
    this.routes = routes;
    this.lease = lease;
    this.maxResponseChargeBytes = maxResponseChargeBytes;
  }

  /** Reads the available part of the body, and continues when more arrives. */
  void readBody() {
    Request request = getRequest();
    while (Math.max(request.getLength(), input.size()) <= Requests.MAX_BUFFERED_BODY_BYTES) {
      Content.Chunk chunk = request.read();
      if (chunk == null) {
        request.demand(this::readBody);
        return;
      }
      if (Content.Chunk.isFailure(chunk)) {
        request.setAttribute(BODY_ATTRIBUTE, chunk.getFailure());
        break;
      }
      boolean isLast = chunk.isLast();
      input.write(BufferUtil.toArray(chunk.getByteBuffer()));
      chunk.release();
      lease.setBufferedBytes((long) input.size() + input.getCurrentSegment().length);
      if (isLast) {
        request.setAttribute(BODY_ATTRIBUTE, input.toByteArray());
        break;
      }
    }
    input = new ByteArrayBuilder(0);
    runRoute();
  }

  @Override
  public void write(boolean isLast, @Nullable ByteBuffer content, Callback callback) {
    if (content != null && content.hasRemaining()) {
      output.add(ByteBuffer.allocate(content.remaining()).put(content).flip());
    }
    callback.succeeded();
  }

  private void runRoute() {
    lease.setPinned(true);
    if (lease.isReleased()) {
      failExchange(new EofException("the connection is closed"));
      return;
    }
    Callback callback = Callback.from(this::sendResponse, this::failExchange);
    try {
      if (!routes.handle(getRequest(), this, callback)) {
        Response.writeError(getRequest(), this, callback, HttpStatus.NOT_FOUND_404);
      }
    } catch (Exception | Error e) {
      failExchange(e);
    }
  }

  private void sendResponse() {
    getRequest().removeAttribute(BODY_ATTRIBUTE);
    lease.setPinned(false);
    long byteCount = output.stream().mapToLong(ByteBuffer::remaining).sum();
    lease.setBufferedBytes(Math.min(byteCount, maxResponseChargeBytes));
    Content.copy(
        new ByteBufferContentSource(List.copyOf(output)),
        getWrapped(),
        Callback.from(
            () -> {
              releaseBuffers();
              completion.succeeded();
            },
            this::failExchange));
  }

  private void failExchange(Throwable error) {
    FatalErrors.haltIfFatal(error);
    releaseBuffers();
    completion.failed(error);
  }

  private void releaseBuffers() {
    output.clear();
    lease.setPinned(false);
    lease.setBufferedBytes(0);
  }
}
