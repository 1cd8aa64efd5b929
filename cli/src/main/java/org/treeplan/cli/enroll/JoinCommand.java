package org.treeplan.cli.enroll;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.DirectoryOptions;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.MqttConfig;
import org.treeplan.node.config.SignInConfig;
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
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.run.TreeSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "join", description = "At a home: generate its keys and redeem a one-time token.")
final class JoinCommand implements Callable<Integer> {
  static final int DEFAULT_API_PORT = HostConfig.DEFAULT_PORT + 1;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--token",
      required = true,
      paramLabel = "TOKEN",
      description = "The token from the operator; - reads it from standard input.")
  private String tokenText = "";

  @Mixin private DirectoryOptions directories = new DirectoryOptions();

  @Option(
      names = "--restore",
      paramLabel = "DIR",
      description =
          "Take the secret, API tokens, settings, mqtt.json and ocpp.json from this backup of the old device's configuration.")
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
      description =
          "Where the home's page and HTTP API listen (default: 127.0.0.1:"
              + DEFAULT_API_PORT
              + "). For a phone, use 0.0.0.0:"
              + DEFAULT_API_PORT
              + ".")
  private @Nullable Endpoint apiAddress;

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
          "Refuse runs that open sums of fewer changes (default: what the invitation proposes, or "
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
    Path configDirectory = directories.getConfigDirectory();
    if (!PendingKeys.exists(configDirectory)) {
      PendingKeys.requireUnconfigured(configDirectory);
    }
    if (apiAddress != null) {
      checkApiAddress(apiAddress);
    }
    EnrollmentToken token =
        EnrollmentToken.parse(
            tokenText.equals("-")
                ? new String(System.in.readAllBytes(), StandardCharsets.UTF_8)
                : tokenText);
    if (isConfiguredWith(token) && PendingKeys.deleteIfInstalled(configDirectory)) {
      printNextSteps(HostConfig.read(configDirectory), Optional.empty());
      return 0;
    }
    PendingKeys.requireUnconfigured(configDirectory);
    Optional<ConfigBackup> backup =
        backupDirectory == null
            ? Optional.empty()
            : Optional.of(ConfigBackup.read(backupDirectory));
    ApiClient ledger =
        ApiClient.createForLedger(token.authority(), token.replicas(), token.secret());
    HomeEnrollment enrollment = createEnrollment(backup, ledger, token);

    // These precede host.json, after which a repeated command writes nothing.
    if (backup.isPresent()) {
      backup.get().restoreIntegrationFiles(configDirectory);
    }
    if (fallbackFile != null || backup.filter(old -> old.fallback().isEmpty()).isEmpty()) {
      new FallbackConfig(ConfigFiles.VERSION, enrollment.fallbackWatts()).write(configDirectory);
    }
    new SignInConfig(
            ConfigFiles.VERSION,
            Fingerprints.hashToken(token.secret()),
            Instant.now().plus(Duration.ofDays(EnrollmentToken.DEFAULT_VALID_DAYS)))
        .write(directories.getDataDirectory());
    HostConfig config = enrollment.joinCluster(ledger, token.authority(), configDirectory);
    printNextSteps(config, backup);
    return 0;
  }

  private boolean isConfiguredWith(EnrollmentToken token) throws IOException {
    return Files.exists(directories.getConfigDirectory().resolve(HostConfig.FILE_NAME))
        && SignInConfig.readIfPresent(directories.getDataDirectory())
            .filter(signIn -> signIn.tokenHash().equals(Fingerprints.hashToken(token.secret())))
            .isPresent();
  }

  private HomeEnrollment createEnrollment(
      Optional<ConfigBackup> backup, ApiClient ledger, EnrollmentToken token)
      throws IOException, InterruptedException {
    Optional<AgentConfig> restored = backup.map(ConfigBackup::getAgent);
    int powerLimit =
        Objects.requireNonNullElse(
            powerLimitWatts,
            restored
                .map(AgentConfig::powerLimitWatts)
                .orElse(AgentConfig.DEFAULT_POWER_LIMIT_WATTS));
    int floor =
        Objects.requireNonNullElse(
            minMoversFloor,
            restored
                .map(AgentConfig::minMoversFloor)
                .orElse(token.proposedFloor().orElse(TreeSettings.DEFAULT_MIN_MOVERS)));
    Arguments.requirePositive("--power-limit-watts", powerLimit);
    Arguments.requireAtLeast("--min-movers", floor, TreeSettings.MIN_ENROLLED_FLOOR);

    return new HomeEnrollment(
        Optional.ofNullable(apiAddress)
            .or(
                () ->
                    backup
                        .map(old -> old.host().apiAddress())
                        .filter(JoinCommand::isValidApiAddress))
            .orElse(Endpoint.createLoopback(DEFAULT_API_PORT)),
        powerLimit,
        floor,
        acceptsExposure || restored.filter(AgentConfig::acceptsExposure).isPresent(),
        fallbackFile == null
            ? backup
                .flatMap(ConfigBackup::fallback)
                .map(FallbackConfig::hourlyWatts)
                .orElse(new int[0])
            : readFallback(fallbackFile, powerLimit, ledger),
        backup.map(ConfigBackup::host));
  }

  private void printNextSteps(HostConfig config, Optional<ConfigBackup> backup) throws IOException {
    Path configDirectory = directories.getConfigDirectory();
    PrintWriter output = spec.commandLine().getOut();
    AgentConfig agent = config.agents().get(0);
    output.printf("Enrolled %s as agent number %d.%n", agent.id(), agent.number());
    if (agent.minMoversFloor() != TreeSettings.DEFAULT_MIN_MOVERS) {
      output.printf(
          "Its changes are hidden among those of at least %d homes, instead of the usual %d. Its page explains and changes that.%n",
          agent.minMoversFloor(), TreeSettings.DEFAULT_MIN_MOVERS);
    }
    backup.ifPresent(
        restored ->
            output.printf(
                "Restored the secret, the API tokens and the settings%s.%n",
                restored.integrationFiles().isEmpty()
                    ? "; the backup has no " + MqttConfig.FILE_NAME
                    : ", and copied "
                        + restored.integrationFiles().keySet().stream()
                            .map(Path::toString)
                            .collect(Collectors.joining(" and "))));
    if (fallbackFile == null
        && backup
            .filter(old -> old.fallback().isEmpty() && old.getAgent().number() != agent.number())
            .isPresent()) {
      output.println(
          "The backup is from an earlier release, which kept no --fallback curve. This enrollment has none.");
    }
    output.printf("Start it with: treeplan host %s%n%n", directories.formatOptions());
    PageAddress.find(config.apiAddress()).printInstructions(output, configDirectory, "");
    output.printf(
        "Sign in with the enrollment token, which works there once. For further devices: treeplan enroll link --config %s%n%n"
            + "The API has the same address, and its api_token is in %s. Back up that directory.%n",
        configDirectory, configDirectory.resolve(HostConfig.FILE_NAME));
  }

  private static boolean isValidApiAddress(Endpoint address) {
    return CertificateAuthority.LOOPBACK_NAMES.contains(address.host())
        || PageAddress.isWildcard(address);
  }

  private static void checkApiAddress(Endpoint apiAddress) {
    if (!isValidApiAddress(apiAddress)) {
      throw new IllegalArgumentException(
          "--api-address is %s, but a home's certificate names only %s; to serve other machines, use 0.0.0.0:%d and have clients verify the name localhost"
              .formatted(apiAddress, CertificateAuthority.LOOPBACK_NAMES, apiAddress.port()));
    }
  }

  private static int[] readFallback(Path file, int powerLimitWatts, ApiClient ledger)
      throws IOException, InterruptedException {
    String text = InputText.readFile(file);
    // The ledger of an earlier release does not report its zone.
    ZoneId zone = ZoneId.of(ledger.getJson("/health").path("time_zone").asText("UTC"));
    LocalDate date = LocalDate.now(zone);
    // A clock change of 30 minutes leaves no whole number of hourly slots.
    boolean hasWholeHours = DeliveryDay.computeDaySeconds(date, zone) % 3600 == 0;
    DeliveryDay hourlyDay = new DeliveryDay(hasWholeHours ? date : date.plusDays(1), zone, 3600);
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
}
