package org.treeplan.node.http;

import com.sun.management.OperatingSystemMXBean;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.management.ManagementFactory;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves Prometheus metrics. A process that is never scraped never loads the registry. */
final class MetricsHandler implements Handler {
  private final QueryScheduler scheduler = new QueryScheduler();
  private final HttpApi api;
  private final Consumer<MeterRegistry> extraMetrics;
  private @Nullable PrometheusMeterRegistry registry;

  MetricsHandler(HttpApi api, Consumer<MeterRegistry> extraMetrics) {
    this.api = api;
    this.extraMetrics = extraMetrics;
  }

  @Override
  public void handle(Context context) {
    // A scrape needs no token, and reads the ledger's state like a query.
    Requests.sendResult(
        context,
        scheduler.submitQuery(
            context.ip(), this, Requests.getExecutor(context), this::scrapeMetrics),
        text -> context.contentType("text/plain; version=0.0.4; charset=utf-8").result(text));
  }

  private String scrapeMetrics() {
    PrometheusMeterRegistry meters = getRegistry();
    api.refreshMetrics();
    return meters.scrape();
  }

  private PrometheusMeterRegistry getRegistry() {
    if (registry == null) {
      registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
      new JvmMemoryMetrics().bindTo(registry);
      new UptimeMetrics().bindTo(registry);
      FunctionCounter.builder(
              "process.cpu",
              ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class),
              system -> system.getProcessCpuTime() / 1e9)
          .description("User and system CPU time of this process")
          .baseUnit("seconds")
          .register(registry);
      api.registerMetrics(registry);
      extraMetrics.accept(registry);
    }
    return registry;
  }
}
