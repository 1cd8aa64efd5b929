package org.treeplan.testkit.fleet;

import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.node.config.Endpoint;

/** A {@link FleetCluster} on other machines, each of which serves a {@link MachineApi}. */
final class RemoteFleetCluster extends FleetCluster {
  private final Map<String, Endpoint> machinesByProcess;

  RemoteFleetCluster(ClusterManifest manifest, Map<String, Endpoint> machinesByProcess)
      throws IOException {
    super(manifest);
    this.machinesByProcess = machinesByProcess;
  }

  @Override
  public void killProcess(ProcessEntry process) throws IOException, InterruptedException {
    sendFaultRequest("PUT", process);
  }

  @Override
  public void restartProcess(ProcessEntry process) throws IOException, InterruptedException {
    sendFaultRequest("DELETE", process);
    waitUntilHealthy(process);
  }

  @Override
  public List<UsageSampler.Usage> fetchUsage(Instant start, Instant end) {
    var interval = new MachineApi.Interval(start.toEpochMilli(), end.toEpochMilli());
    return ConcurrentCalls.mapItems(
            machinesByProcess.values().stream().distinct().toList(),
            MAX_CONCURRENT_HOSTS,
            machine ->
                getMachineClient(machine)
                    .sendJson("POST", "/v1/usage", interval, UsageSampler.Usage[].class))
        .stream()
        .flatMap(Arrays::stream)
        .toList();
  }

  private void sendFaultRequest(String method, ProcessEntry process)
      throws IOException, InterruptedException {
    getMachineClient(Objects.requireNonNull(machinesByProcess.get(process.name())))
        .sendRequest(method, "/v1/faults/kill/" + process.name(), null);
  }

  private ApiClient getMachineClient(Endpoint machine) {
    return getLedgerClient().withServer(machine, getManifest().operatorToken());
  }
}
