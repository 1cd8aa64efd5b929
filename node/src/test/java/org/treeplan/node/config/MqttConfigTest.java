package org.treeplan.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MqttConfigTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "mqtt://localhost,1883",
    "mqtts://localhost,8883",
    "mqtts://[::1]:99/,99",
    "mqtt://home_mosquitto,1883",
    "mqtt://home_mosquitto:99,99"
  })
  void derivesThePortFromTheUrl(String url, int expectedPort) throws IOException {
    assertThat(readConfig("'url': '" + url + "'").getAddress().port()).isEqualTo(expectedPort);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      'username': 'home'                                   | url
      'url': 'localhost:1883'                              | expected mqtt://HOST
      'url': 'mqtt://home:hunter2@localhost'               | expected mqtt://HOST
      'url': 'mqtt://localhost:70000'                      | port of localhost
      'url': 'mqtt://localhost', 'password': 'hunter2'     | requires a username
      'url': 'mqtt://localhost', 'ca_file': 'ca.pem'       | mqtts://
      'url': 'mqtt://localhost', 'discovery_prefix': 'a/#' | wildcards
      'url': 'mqtt://localhost', 'user': 'home'            | unknown field
      """)
  void anErrorNamesTheFileAndTheCauseButNoPassword(String fields, String expectedCause) {
    assertThatThrownBy(() -> readConfig(fields))
        .hasMessageContainingAll(MqttConfig.FILE_NAME, expectedCause)
        .hasMessageNotContaining("hunter2");
  }

  private MqttConfig readConfig(String fields) throws IOException {
    Files.writeString(
        directory.resolve(MqttConfig.FILE_NAME),
        ("{'version': 1, " + fields + "}").replace('\'', '"'));
    return MqttConfig.readIfPresent(directory).orElseThrow();
  }
}
