package org.treeplan.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import io.kubernetes.client.openapi.JSON;
import io.kubernetes.client.openapi.models.V1PodDisruptionBudget;
import io.kubernetes.client.openapi.models.V1Service;
import io.kubernetes.client.openapi.models.V1StatefulSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.yaml.snakeyaml.Yaml;

/**
 * The official client's models are generated from the OpenAPI schema, and check JSON against it.
 */
class KubernetesExampleTest {
  private static final Path DIRECTORY = Path.of("../packaging/kubernetes");
  private static final Map<String, Class<?>> MODELS =
      Map.of(
          "apps/v1 StatefulSet", V1StatefulSet.class,
          "policy/v1 PodDisruptionBudget", V1PodDisruptionBudget.class,
          "v1 Service", V1Service.class);

  @ParameterizedTest
  @CsvSource({"ledger.yaml,6", "gateway.yaml,2"})
  void conformsToTheSchema(String name, int expectedCount) throws IOException {
    assertThat(parseResources(Files.readString(DIRECTORY.resolve(name)))).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    "mountPath:,mountpath:,mountpath",
    "'port: https, ','',port",
    "replicas: 3,replicas: three,three"
  })
  void refusesAnUnknownAMissingOrAMistypedField(String text, String replacement, String cause)
      throws IOException {
    String damaged = Files.readString(DIRECTORY.resolve("ledger.yaml")).replace(text, replacement);
    assertThatThrownBy(() -> parseResources(damaged)).hasMessageContaining(cause);
  }

  private static List<Object> parseResources(String text) {
    List<Object> resources = new ArrayList<>();
    for (Object document : new Yaml().loadAll(text)) {
      Map<?, ?> fields = (Map<?, ?>) document;
      JsonElement json = new Gson().toJsonTree(document);
      resources.add(
          JSON.getGson()
              .fromJson(json, MODELS.get(fields.get("apiVersion") + " " + fields.get("kind"))));
    }
    return resources;
  }
}
