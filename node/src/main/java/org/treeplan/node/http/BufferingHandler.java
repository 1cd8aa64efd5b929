package org.treeplan.node.http;

import java.net.SocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.treeplan.node.runtime.ConnectionBudget;
import org.treeplan.node.runtime.HeapBudget;

/** Admits TLS connections to a memory budget, and serves requests as {@link BufferedExchange}s. */
final class BufferingHandler extends Handler.Wrapper {
  private final long capacityBytes = HeapBudget.getBytes() / 4;
  private final Map<Connection, ConnectionBudget.Lease> leases = new ConcurrentHashMap<>();
  private final ConnectionBudget budget;

  BufferingHandler(int maxConnections) {
    // Connections alone leave a quarter of the capacity for bodies.
    long affordableCount = capacityBytes * 3 / 4 / ConnectionBudget.CONNECTION_BYTES;
    budget =
        new ConnectionBudget(
            capacityBytes, (int) Math.min(maxConnections, affordableCount), Duration.ZERO);
  }

  /** Returns the listener to add to the connector. */
  Connection.Listener createConnectionListener() {
    return new Connection.Listener() {
      @Override
      public void onOpened(Connection connection) {
        if (connection.getEndPoint() instanceof EndPoint.Wrapper tls) {
          admitConnection(connection, tls.unwrap());
        }
      }

      @Override
      public void onClosed(Connection connection) {
        releaseConnection(connection);
      }
    };
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) throws Exception {
    ConnectionBudget.Lease lease = leases.get(request.getConnectionMetaData().getConnection());
    if (lease == null) {
      // The connection is closed, or it is the in-memory one of LazyFieldInitializer.
      return super.handle(request, response, callback);
    }
    new BufferedExchange(request, response, callback, getHandler(), lease, capacityBytes / 4)
        .readBody();
    return true;
  }

  private void admitConnection(Connection connection, EndPoint socket) {
    SocketAddress address = socket.getRemoteSocketAddress();
    if (address != null) {
      leases.put(connection, budget.admitConnection(address, socket::close));
    }
    if (!socket.isOpen()) {
      releaseConnection(connection);
    }
  }

  private void releaseConnection(Connection connection) {
    ConnectionBudget.Lease lease = leases.remove(connection);
    if (lease != null) {
      lease.release();
    }
  }
}
