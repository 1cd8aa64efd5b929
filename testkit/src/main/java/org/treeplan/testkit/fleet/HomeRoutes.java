package org.treeplan.testkit.fleet;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.treeplan.node.hostapi.HostApi;
import org.treeplan.node.hostapi.InstructionReader.InstructionView;
import org.treeplan.node.hostapi.MeterRoutes;
import org.treeplan.node.http.DirectRoute;
import org.treeplan.node.http.Requests;
import org.treeplan.node.process.HostRuntime;
import org.treeplan.protocol.runtime.RefusedException;

/** The households' routes of a fleet. Each home's own API authorizes and serves its requests. */
record HomeRoutes(Fleet fleet) {
  /** {@code instructions} omits the running homes that have none to give. */
  record Instructions(List<String> runningIds, List<InstructionView> instructions) {}

  void registerRoutes(RoutesConfig routes) {
    routes.put(HostApi.PLANS_PATH, context -> getApi(context).putPlans(context));
    routes.put(
        MeterRoutes.METER_PATH, context -> getApi(context).getMeterRoutes().putReadings(context));
    routes.get(HostApi.OPT_OUT_PATH, context -> getApi(context).getOptOut(context));
    routes.put(HostApi.OPT_OUT_PATH, context -> getApi(context).setOptOut(context, true));
    routes.delete(HostApi.OPT_OUT_PATH, context -> getApi(context).setOptOut(context, false));
    routes.get(
        "/v1/instructions/{date}",
        context ->
            context.json(listInstructions(Requests.parseDate("date", context.pathParam("date")))));
  }

  DirectRoute createInstructionRoute() {
    return new DirectRoute(
        HostApi.INSTRUCTION_PATH,
        (token, parameters, executor) ->
            fleet
                .getHome(Objects.requireNonNull(parameters.get("agent")))
                .getApi()
                .getInstruction(token, parameters, executor));
  }

  private HostApi getApi(Context context) {
    return fleet.getHome(context.pathParam("agent")).getApi();
  }

  private Instructions listInstructions(LocalDate date) {
    List<HostRuntime> homes = fleet.listRunningHomes();
    return new Instructions(
        homes.stream().map(home -> home.getConfig().name()).toList(),
        homes.parallelStream().flatMap(home -> findInstruction(home, date).stream()).toList());
  }

  /** A home with a wrong secret refuses to give an instruction. */
  private static Optional<InstructionView> findInstruction(HostRuntime home, LocalDate date) {
    try {
      return home.getApi()
          .getInstructions()
          .findInstruction(home.getConfig().agents().get(0), date);
    } catch (RefusedException refused) {
      return Optional.empty();
    }
  }
}
