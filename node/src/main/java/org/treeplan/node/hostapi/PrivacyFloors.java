package org.treeplan.node.hostapi;

import io.javalin.config.RoutesConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** Serves and changes the agents' privacy floors, which {@code host.json} stores. Thread-safe. */
public final class PrivacyFloors {
  private static final String PATH = "/v1/agents/{agent}/privacy";
  private static final int MAX_FLOOR = 1000;

  /** The body of the requests and the responses. */
  record Privacy(Integer minMovers) {
    Privacy {
      Arguments.requirePresent("min_movers", minMovers);
    }
  }

  private final Path configDirectory;
  private final BiConsumer<Integer, Integer> listener;
  private final Map<Integer, Integer> changedFloors = new ConcurrentHashMap<>();

  /** {@code listener} gets the number and the floor of an agent, once that floor is stored. */
  public PrivacyFloors(Path configDirectory, BiConsumer<Integer, Integer> listener) {
    this.configDirectory = configDirectory;
    this.listener = listener;
  }

  void registerRoutes(RoutesConfig routes, HostAccess access) {
    routes.get(
        PATH, context -> context.json(new Privacy(getFloor(access.authorizeAgent(context)))));
    routes.put(
        PATH,
        context -> {
          AgentConfig agent = access.authorizeAgent(context);
          Privacy body = Requests.readJson(context, Privacy.class);
          setFloor(agent.number(), body.minMovers());
          context.json(body);
        });
  }

  /** {@code agent} is the configuration with which the host has started. */
  int getFloor(AgentConfig agent) {
    return changedFloors.getOrDefault(agent.number(), agent.minMoversFloor());
  }

  /** Reads the file again, so that the household's edits since the start stay. */
  private synchronized void setFloor(int agentNumber, int floor) {
    Reason.INVALID.require(
        floor >= TreeSettings.MIN_ENROLLED_FLOOR && floor <= MAX_FLOOR,
        "min_movers is %d, expected %d to %d",
        floor,
        TreeSettings.MIN_ENROLLED_FLOOR,
        MAX_FLOOR);
    try {
      HostConfig config = HostConfig.read(configDirectory);
      config
          .withAgents(
              config.agents().stream()
                  .map(
                      agent ->
                          agent.number() == agentNumber ? agent.withMinMoversFloor(floor) : agent)
                  .toList())
          .write(configDirectory);
    } catch (IOException e) {
      throw new RefusedException(
          Reason.UNAVAILABLE,
          "the host cannot update %s (%s); set min_movers_floor there and restart it"
              .formatted(configDirectory.resolve(HostConfig.FILE_NAME), e));
    }
    changedFloors.put(agentNumber, floor);
    listener.accept(agentNumber, floor);
  }
}
