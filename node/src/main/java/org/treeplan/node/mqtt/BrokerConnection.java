package org.treeplan.node.mqtt;

import com.hivemq.client.mqtt.MqttClientSslConfig;
import com.hivemq.client.mqtt.MqttClientState;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.lifecycle.MqttClientDisconnectedContext;
import com.hivemq.client.mqtt.mqtt3.Mqtt3AsyncClient;
import com.hivemq.client.mqtt.mqtt3.Mqtt3Client;
import com.hivemq.client.mqtt.mqtt3.message.auth.Mqtt3SimpleAuth;
import com.hivemq.client.mqtt.mqtt3.message.publish.Mqtt3Publish;
import io.reactivex.schedulers.Schedulers;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.MqttConfig;
import org.treeplan.node.tls.Pem;

/** An MQTT 3.1.1 connection that reconnects until it is closed. Thread-safe. */
final class BrokerConnection implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerConnection.class);
  private static final long MAX_RECONNECT_DELAY_SECONDS = 30;
  private static final long CLOSE_TIMEOUT_SECONDS = 2;

  /** {@code isRetained}: the broker had stored it before the subscription. */
  @SuppressWarnings("ArrayRecordComponent")
  record Message(String topic, byte[] payload, boolean isRetained) {}

  private final MqttConfig config;
  private final Mqtt3Publish will;
  private final Mqtt3AsyncClient client;
  private final Queue<Runnable> unconfirmedDeliveries = new ConcurrentLinkedQueue<>();
  private volatile String lastFailure = "";
  private volatile boolean isClosed;

  /** The broker sets {@code availabilityTopic} to offline when the connection ends. */
  BrokerConnection(
      MqttConfig config,
      Path configDirectory,
      String clientId,
      String availabilityTopic,
      Runnable onConnected)
      throws IOException {
    this.config = config;
    will = createMessage(availabilityTopic, Entity.OFFLINE, true);
    client =
        Mqtt3Client.builder()
            .identifier(clientId)
            .serverHost(config.getAddress().host())
            .serverPort(config.getAddress().port())
            .sslConfig(config.usesTls() ? createSslConfig(configDirectory, config.caFile()) : null)
            .simpleAuth(createAuthentication(config.username(), config.password()))
            .willPublish(will)
            .executorConfig()
            .nettyThreads(1)
            .applicationScheduler(Schedulers.single())
            .applyExecutorConfig()
            .automaticReconnect()
            .maxDelay(MAX_RECONNECT_DELAY_SECONDS, TimeUnit.SECONDS)
            .applyAutomaticReconnect()
            .addConnectedListener(
                context -> {
                  LOG.info("Connected to the MQTT broker {}", config.url());
                  lastFailure = "";
                  onConnected.run();
                })
            .addDisconnectedListener(this::handleDisconnect)
            .buildAsync();
  }

  /** Does not wait for the broker. Has no effect unless the connection is new or closed. */
  void connect() {
    isClosed = false;
    if (client.getState() == MqttClientState.DISCONNECTED) {
      var unused = client.connect();
    }
  }

  boolean isConnected() {
    return client.getState().isConnected();
  }

  /**
   * Completes when the broker has answered. The subscription outlasts reconnections. {@code
   * listener} receives each message, and must not block.
   */
  CompletableFuture<?> subscribeTopic(String topic, Consumer<Message> listener) {
    return client
        .subscribeWith()
        .topicFilter(topic)
        .qos(MqttQos.AT_MOST_ONCE)
        .callback(
            message ->
                listener.accept(
                    new Message(
                        message.getTopic().toString(),
                        message.getPayloadAsBytes(),
                        message.isRetain())))
        .executor(Runnable::run)
        .send();
  }

  /**
   * Drops the message while there is no connection, because it would be outdated when it is sent.
   */
  void publishMessage(String topic, String payload, boolean isRetained) {
    if (isConnected()) {
      var unused = client.publish(createMessage(topic, payload, isRetained));
    }
  }

  /**
   * Runs {@code onLoss} if the connection ends before the broker has confirmed the messages so far.
   * A broker that has lost power stays connected until the keep-alive times out.
   */
  void confirmDelivery(Runnable onLoss) {
    unconfirmedDeliveries.add(onLoss);
    if (isConnected()) {
      // This request has no effect. Its answer shows that the broker has outlasted the messages.
      var unused =
          client
              .unsubscribeWith()
              .topicFilter(will.getTopic().filter())
              .send()
              .thenRun(() -> unconfirmedDeliveries.remove(onLoss));
    } else {
      reportLosses();
    }
  }

  private void reportLosses() {
    for (Runnable onLoss = unconfirmedDeliveries.poll();
        onLoss != null;
        onLoss = unconfirmedDeliveries.poll()) {
      onLoss.run();
    }
  }

  void deleteRetainedMessage(String topic) {
    publishMessage(topic, "", true);
  }

  /** Publishes the will, which the broker discards on a clean disconnect. */
  @Override
  public void close() {
    isClosed = true;
    if (isConnected()) {
      client
          .publish(will)
          .thenCompose(sent -> client.disconnect())
          .orTimeout(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .exceptionally(failure -> null)
          .join();
    }
  }

  private void handleDisconnect(MqttClientDisconnectedContext context) {
    if (!isClosed) {
      reportLosses();
    }
    Throwable cause = context.getCause();
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    String failure = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    if (isClosed) {
      var unused = context.getReconnector().reconnect(false);
    } else if (!failure.equals(lastFailure)) {
      lastFailure = failure;
      LOG.warn("No connection to the MQTT broker {}; retrying: {}", config.url(), failure);
    }
  }

  private static Mqtt3Publish createMessage(String topic, String payload, boolean isRetained) {
    return Mqtt3Publish.builder()
        .topic(topic)
        .payload(payload.getBytes(StandardCharsets.UTF_8))
        .retain(isRetained)
        .build();
  }

  private static @Nullable Mqtt3SimpleAuth createAuthentication(
      @Nullable String username, @Nullable String password) {
    if (username == null) {
      return null;
    }
    var builder = Mqtt3SimpleAuth.builder().username(username);
    return (password == null
            ? builder
            : builder.password(password.getBytes(StandardCharsets.UTF_8)))
        .build();
  }

  private static MqttClientSslConfig createSslConfig(Path configDirectory, @Nullable String caFile)
      throws IOException {
    if (caFile == null) {
      return MqttClientSslConfig.builder().build();
    }
    try {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      for (Certificate authority : Pem.readCertificates(configDirectory.resolve(caFile))) {
        authorities.setCertificateEntry("authority-" + authorities.size(), authority);
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(authorities);
      return MqttClientSslConfig.builder().trustManagerFactory(factory).build();
    } catch (GeneralSecurityException e) {
      throw new IOException("ca_file " + caFile + " cannot be used as a trust anchor", e);
    }
  }
}
