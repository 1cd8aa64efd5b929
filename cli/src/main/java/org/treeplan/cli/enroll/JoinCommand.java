package org.treeplan.cli.enroll;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.enrollment.EnrollmentToken;
import org.treeplan.node.series.Curve;
import org.treeplan.node.series.CurveSelection;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.InputText;
import org.treeplan.node.series.Notation;
import org.treeplan.node.series.Resampling;
import org.treeplan.node.series.SeriesUnit;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.run.TreeSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "join", description = "At a home: generate its keys and redeem a one-time token.")
final class JoinCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--token",
      required = true,
      paramLabel = "TOKEN",
      description = "The token from the operator; - reads it from standard input.")
  private String tokenText = "";

  @Option(
      names = "--config",
      required = true,
      paramLabel = "DIR",
      description = "The configuration directory to create.")
  private Path configDirectory = Path.of("");

  @Option(
      names = "--restore",
      paramLabel = "DIR",
      description =
          "Take the secret and limits from this backup of the old device's configuration.")
  private @Nullable Path backupDirectory;

  @SuppressWarnings("UnusedVariable") // Released command lines pass it.
  @Option(
      names = "--address",
      hidden = true,
      paramLabel = "HOST:PORT",
      description = "Ignored: a home only dials out.")
  private @Nullable Endpoint address;

  @Option(
      names = "--api-address",
      paramLabel = "HOST:PORT",
      description = "Where the home's HTTP API listens (default: ${DEFAULT-VALUE}).")
  private Endpoint apiAddress = Endpoint.createLoopback(HostConfig.DEFAULT_PORT + 1);

  @Option(
      names = "--power-limit-watts",
      paramLabel = "W",
      description =
          "The largest power accepted in a plan (default: "
              + AgentConfig.DEFAULT_POWER_LIMIT_WATTS
              + ").")
  private @Nullable Integer powerLimitWatts;

  @Option(
      names = "--min-movers",
      paramLabel = "N",
      description =
          "Refuse runs that open sums of fewer changes (default: "
              + TreeSettings.DEFAULT_MIN_MOVERS
              + ").")
  private @Nullable Integer minMoversFloor;

  @Option(
      names = "--accept-exposure",
      description =
          "Take part even with plans that are too large to hide in a sum (RMS above "
              + AgentIdentity.MAX_HIDDEN_RMS_WATTS
              + " W).")
  private boolean acceptsExposure;

  @Option(
      names = "--fallback",
      paramLabel = "FILE",
      description =
          "A public daily curve at which the home is counted while a run does not have its plans (default unit: kW).")
  private @Nullable Path fallbackFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PendingKeys.requireUnconfigured(configDirectory);
    checkApiAddress();
    EnrollmentToken token =
        EnrollmentToken.parse(
            tokenText.equals("-")
                ? new String(System.in.readAllBytes(), StandardCharsets.UTF_8)
                : tokenText);
    Optional<AgentConfig> backup =
        backupDirectory == null ? Optional.empty() : Optional.of(readBackup(backupDirectory));
    int powerLimit =
        Objects.requireNonNullElse(
            powerLimitWatts,
            backup.map(AgentConfig::powerLimitWatts).orElse(AgentConfig.DEFAULT_POWER_LIMIT_WATTS));
    int floor =
        Objects.requireNonNullElse(
            minMoversFloor,
            backup.map(AgentConfig::minMoversFloor).orElse(TreeSettings.DEFAULT_MIN_MOVERS));
    Arguments.requirePositive("--power-limit-watts", powerLimit);
    Arguments.requireAtLeast("--min-movers", floor, TreeSettings.MIN_ENROLLED_FLOOR);

    AgentConfig agent =
        new HomeEnrollment(
                apiAddress,
                powerLimit,
                floor,
                acceptsExposure || backup.filter(AgentConfig::acceptsExposure).isPresent(),
                fallbackFile == null ? new int[0] : readFallback(fallbackFile, powerLimit),
                backup)
            .joinCluster(
                ApiClient.createForLedger(token.authority(), token.replicas(), token.secret()),
                token.authority(),
                configDirectory)
            .agents()
            .get(0);
    spec.commandLine()
        .getOut()
        .printf(
            "Enrolled %s as agent number %d.%nStart it with: treeplan host --config %s%nIts API is %s, with the api_token in %s. Back up that directory.%n",
            agent.id(),
            agent.number(),
            configDirectory,
            apiAddress.toHttpsUrl(),
            configDirectory.resolve(HostConfig.FILE_NAME));
    return 0;
  }

  private void checkApiAddress() {
    if (!CertificateAuthority.LOOPBACK_NAMES.contains(apiAddress.host())
        && !List.of("0.0.0.0", "::").contains(apiAddress.host())) {
      throw new IllegalArgumentException(
          "--api-address is %s, but a home's certificate names only %s; to serve other machines, use 0.0.0.0:%d and have clients verify the name localhost"
              .formatted(apiAddress, CertificateAuthority.LOOPBACK_NAMES, apiAddress.port()));
    }
  }

  private static int[] readFallback(Path file, int powerLimitWatts) throws IOException {
    String text = InputText.readFile(file);
    DeliveryDay hourlyDay = new DeliveryDay(LocalDate.now(ZoneOffset.UTC), ZoneOffset.UTC, 3600);
    double[] watts =
        InputErrors.parseAt(
            file.toString(),
            () ->
                Curve.parseWatts(
                        text,
                        Notation.UNSPECIFIED,
                        CurveSelection.ALL,
                        Optional.empty(),
                        Optional.of(SeriesUnit.parse("kW")),
                        Resampling.MEAN)
                    .alignToWallClock(hourlyDay));
    for (double value : watts) {
      Arguments.requireRange(
          "the power of --fallback in W", Math.round(value), -powerLimitWatts, powerLimitWatts);
    }
    return Arrays.stream(watts).mapToInt(value -> (int) Math.round(value)).toArray();
  }

  private static AgentConfig readBackup(Path directory) throws IOException {
    List<AgentConfig> agents = HostConfig.read(directory).agents();
    if (agents.size() != 1) {
      throw new IllegalArgumentException(
          directory + " has " + agents.size() + " agents, expected 1");
    }
    return agents.get(0);
  }
}
