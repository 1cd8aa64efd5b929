package org.treeplan.testkit.fleet;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ProcessGroup;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.runtime.RefusedException;

/** Reports the usage of a machine's processes, and kills and restarts one of them. */
final class MachineApi extends ControlApi {
  record Interval(long startMillis, long endMillis) {}

  private final List<ProcessEntry> entries;
  private final ProcessGroup processes;
  private final UsageSampler sampler;

  MachineApi(FleetLauncher launcher, List<ProcessEntry> entries, UsageSampler sampler)
      throws IOException {
    super(launcher.deployment().readOperatorConfig().token());
    this.entries = entries;
    this.sampler = sampler;
    processes = launcher.processes();
  }

  @Override
  public void registerRoutes(RoutesConfig routes) {
    requireOperatorToken(routes, "/v1/*");
    routes.post(
        "/v1/usage",
        context -> {
          Interval interval = Requests.readJson(context, Interval.class);
          context.json(sampler.computeUsage(interval.startMillis(), interval.endMillis()));
        });
    routes.put(
        "/v1/faults/kill/{name}",
        context -> processes.killProcess(Path.of(findEntry(context).logFile())));
    routes.delete(
        "/v1/faults/kill/{name}",
        context -> {
          ProcessEntry entry = findEntry(context);
          processes.startProcess(entry.command(), Path.of(entry.logFile()));
        });
  }

  private ProcessEntry findEntry(Context context) {
    String name = context.pathParam("name");
    return entries.stream()
        .filter(entry -> entry.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new RefusedException(
                    RefusedException.Reason.NOT_FOUND, "this machine has no process " + name));
  }
}
