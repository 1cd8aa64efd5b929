package org.treeplan.node.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.validation.Arguments;

/**
 * The optional file {@code ocpp.json} in a host's configuration directory.
 *
 * @param address on which the host accepts its chargers' connections
 */
public record OcppConfig(int version, Endpoint address, List<Charger> chargers) {
  public static final String FILE_NAME = "ocpp.json";
  public static final int MIN_PASSWORD_LENGTH = 16;
  public static final int MAX_PASSWORD_LENGTH = 40;

  /**
   * One connector of a charge point, and the described car that it charges.
   *
   * @param agent required on a host with several
   * @param phases null if the charger takes limits in watts
   * @param idTags the cards that may charge; null for any car
   */
  public record Charger(
      String id,
      String password,
      @Nullable String agent,
      String device,
      Integer connector,
      @Nullable Integer phases,
      Integer volts,
      @Nullable List<String> idTags) {
    public Charger {
      Arguments.requirePresent("id", id);
      if (!id.matches("\\w[\\w.-]{0,47}")) {
        throw new IllegalArgumentException(
            "id is '" + id + "', expected up to 48 letters, digits, '_', '.' and '-'");
      }
      Arguments.requirePresent("password", password);
      if (!password.matches("[ -~]{%s,%s}".formatted(MIN_PASSWORD_LENGTH, MAX_PASSWORD_LENGTH))) {
        throw new IllegalArgumentException(
            "password is invalid, expected %s to %s ASCII characters"
                .formatted(MIN_PASSWORD_LENGTH, MAX_PASSWORD_LENGTH));
      }
      Arguments.requirePresent("device", device);
      connector = Objects.requireNonNullElse(connector, 1);
      Arguments.requirePositive("connector", connector);
      if (phases != null) {
        Arguments.requireRange("phases", phases, 1, 3);
      }
      volts = Objects.requireNonNullElse(volts, 230);
      Arguments.requireRange("volts", volts, 100, 300);
    }

    /** Omits the password. */
    @Override
    public String toString() {
      return "Charger[" + id + "]";
    }
  }

  public OcppConfig {
    Arguments.requirePresent("address", address);
    Arguments.requirePresent("chargers", chargers);
    chargers.forEach(charger -> Arguments.requirePresent("an element of chargers", charger));
    if (chargers.stream().map(Charger::id).distinct().count() < chargers.size()) {
      throw new IllegalArgumentException("two chargers have the same id");
    }
    long deviceCount =
        chargers.stream().map(each -> each.agent() + "/" + each.device()).distinct().count();
    if (deviceCount < chargers.size()) {
      throw new IllegalArgumentException("two chargers have the same device");
    }
  }

  public static Optional<OcppConfig> readIfPresent(Path configDirectory) throws IOException {
    return ConfigFiles.readFileIfPresent(configDirectory.resolve(FILE_NAME), OcppConfig.class);
  }
}
