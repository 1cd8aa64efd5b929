package org.treeplan.node.http;

import io.javalin.json.JavalinJackson;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.LocalConnector;
import org.eclipse.jetty.util.component.LifeCycle;

/**
 * Initializes Javalin's shared lazy fields before a connector accepts connections. They are not
 * thread-safe, so concurrent first requests could fail with status 500.
 */
final class LazyFieldInitializer implements LifeCycle.Listener {
  private final JavalinJackson jsonMapper;

  LazyFieldInitializer(JavalinJackson jsonMapper) {
    this.jsonMapper = jsonMapper;
  }

  @Override
  public void lifeCycleStarting(LifeCycle connector) {
    var unused = jsonMapper.getMapper();
    // The servlet's fields are private, so only a request initializes them.
    LocalConnector inMemory = new LocalConnector(((Connector) connector).getServer());
    LifeCycle.start(inMemory);
    try {
      inMemory.getResponse("GET /unmapped HTTP/1.0\r\n\r\n");
    } catch (Exception error) {
      throw new IllegalStateException("The HTTP server's initialization request failed", error);
    } finally {
      LifeCycle.stop(inMemory);
    }
  }
}
