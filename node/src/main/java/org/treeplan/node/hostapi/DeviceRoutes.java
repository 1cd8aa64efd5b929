package org.treeplan.node.hostapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.DeviceDescription;
import org.treeplan.node.devices.DeviceEvent;
import org.treeplan.node.http.Json;
import org.treeplan.node.http.Requests;

/** Serves a home's device descriptions, their events and its forecasts. */
record DeviceRoutes(
    DeviceControl control, HomeSchedule schedule, PlanWrites writes, SubmissionParser parser) {
  private static final String DEVICES_PATH = "/v1/agents/{agent}/devices";
  private static final String DEVICE_PATH = DEVICES_PATH + "/{name}";
  private static final String FORECAST_PATH = "/v1/agents/{agent}/forecast/{date}";
  private static final int MAX_DESCRIPTION_BYTES = 1 << 14;

  private interface Change {
    void applyChange() throws IOException;
  }

  void registerRoutes(RoutesConfig routes, HostAccess access, HostHealth health) {
    routes.get(DEVICES_PATH, context -> sendDevices(context, access.authorizeAgent(context)));
    routes.get(DEVICE_PATH, context -> sendDevice(context, access.authorizeAgent(context)));
    BiConsumer<Context, BiConsumer<Context, AgentConfig>> admit =
        (context, handler) -> {
          AgentConfig agent = access.authorizeAgent(context);
          health.requireEnrollment(agent);
          var unused = writes.admitRequest(context, agent);
          handler.accept(context, agent);
        };
    routes.put(DEVICE_PATH, context -> admit.accept(context, this::putDevice));
    routes.delete(DEVICE_PATH, context -> admit.accept(context, this::deleteDevice));
    routes.post(DEVICE_PATH + "/events", context -> admit.accept(context, this::postEvent));
    routes.put(FORECAST_PATH, context -> admit.accept(context, this::putForecast));
    routes.delete(
        FORECAST_PATH,
        context ->
            admit.accept(
                context, (request, agent) -> setForecast(request, agent, Optional.empty())));
  }

  private void putDevice(Context context, AgentConfig agent) {
    DeviceDescription description = DeviceDescription.parse(readBody(context));
    storeChange(() -> control.putDevice(agent, context.pathParam("name"), description));
    sendDevice(context, agent);
  }

  private void deleteDevice(Context context, AgentConfig agent) {
    storeChange(() -> control.deleteDevice(agent, context.pathParam("name")));
    sendDevices(context, agent);
  }

  private void postEvent(Context context, AgentConfig agent) {
    DeviceEvent event = Json.parse(readBody(context), DeviceEvent.class);
    storeChange(() -> control.applyEvent(agent, context.pathParam("name"), event));
    sendDevice(context, agent);
  }

  private void putForecast(Context context, AgentConfig agent) {
    setForecast(
        context,
        agent,
        Optional.of(
            parser.parseForecast(
                context,
                Requests.readBody(context, Requests.DEFAULT_MAX_BODY_BYTES),
                parseDay(context),
                agent.powerLimitWatts())));
  }

  private void setForecast(Context context, AgentConfig agent, Optional<int[]> watts) {
    storeChange(() -> control.setForecast(agent, parseDay(context), watts));
    sendDevices(context, agent);
  }

  private void sendDevice(Context context, AgentConfig agent) {
    context.json(control.getDevice(agent, context.pathParam("name")));
  }

  private void sendDevices(Context context, AgentConfig agent) {
    context.json(Map.of("devices", control.listDevices(agent)));
  }

  private void storeChange(Change change) {
    PlanWrites.storePlans(
        schedule.createDay(schedule.getToday()),
        () -> {
          change.applyChange();
          return change;
        });
  }

  private DeliveryDay parseDay(Context context) {
    return schedule.parseDay(context.pathParam("date"));
  }

  private static byte[] readBody(Context context) {
    QueryParameters.requireKnownNames(context, List.of());
    return Requests.readBody(context, MAX_DESCRIPTION_BYTES);
  }
}
