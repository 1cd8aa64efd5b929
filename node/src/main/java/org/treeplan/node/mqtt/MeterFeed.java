package org.treeplan.node.mqtt;

import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.MqttConfig;
import org.treeplan.node.hostapi.HomeMeters;
import org.treeplan.node.http.Json;
import org.treeplan.node.mqtt.BrokerConnection.Message;
import org.treeplan.node.plans.ReadingsParser;
import org.treeplan.node.plans.ReadingsUpdate;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Turns the messages on one agent's meter topics into readings: power samples on {@code meter}, and
 * the body of a PUT on {@code meter/<date>}. A retained message is ignored, because a sample has no
 * time, and a schedule would undo later corrections at each reconnection. Thread-safe.
 */
final class MeterFeed {
  private static final Logger LOG = LoggerFactory.getLogger(MeterFeed.class);

  /** Per call of {@link #storeReadings}. Bounds the disk writes of an automation that loops. */
  private static final int MAX_SCHEDULES_PER_DATE = 8;

  /** Exceeds the dates for which readings are kept. */
  private static final int MAX_SCHEDULE_COUNT = 1024;

  private record Schedule(DeliveryDay day, ReadingsUpdate update) {}

  private static final int MAX_MESSAGE_BYTES = 64 << 10;

  private final AgentConfig agent;
  private final HomeMeters meters;
  private final boolean acceptsReadings;
  private final PowerSampler sampler;
  private final BlockingQueue<Schedule> schedules = new ArrayBlockingQueue<>(MAX_SCHEDULE_COUNT);
  private volatile String lastError = "";

  MeterFeed(AgentConfig agent, HomeMeters meters, boolean acceptsReadings) {
    this.agent = agent;
    this.meters = meters;
    this.acceptsReadings = acceptsReadings;
    sampler = new PowerSampler(meters::getDayAt);
  }

  /** Matches the topic of the samples too. */
  String getTopicFilter() {
    return getSampleTopic() + "/#";
  }

  /** Does not block. An empty message only deletes a retained one. */
  void receiveMessage(Message message) {
    if (message.payload().length == 0) {
      return;
    }
    if (!acceptsReadings) {
      logRefusal("readings need \"accepts_readings\": true in " + MqttConfig.FILE_NAME);
    } else if (message.isRetained()) {
      logRefusal("the message is retained and of unknown age; publish readings without retain");
    } else if (message.payload().length > MAX_MESSAGE_BYTES) {
      logRefusal("the message exceeds " + MAX_MESSAGE_BYTES + " bytes");
    } else if (message.topic().equals(getSampleTopic())) {
      addSample(parseSample(message.payload()));
    } else {
      addSchedule(message);
    }
  }

  /** Parses at once, because the readings are much smaller than the message. */
  private void addSchedule(Message message) {
    try {
      DeliveryDay day = meters.parseDay(message.topic().substring(getSampleTopic().length() + 1));
      var parser = new ReadingsParser(day, agent.powerLimitWatts());
      if (schedules.stream().filter(other -> other.day().equals(day)).count()
              >= MAX_SCHEDULES_PER_DATE
          || !schedules.offer(new Schedule(day, parser.parseJson(message.payload())))) {
        logRefusal(
            "more than %s schedules of one date or %s in all were waiting; the rest were dropped"
                .formatted(MAX_SCHEDULES_PER_DATE, MAX_SCHEDULE_COUNT));
      }
    } catch (RefusedException e) {
      logRefusal(String.valueOf(e.getMessage()));
    }
  }

  /** Stores the completed slots and the received schedules. Blocks on disk I/O. */
  void storeReadings() {
    for (PowerSampler.SlotMean mean : takeMeans()) {
      DeliveryDay day = meters.getDayAt(mean.start());
      long slot = Duration.between(day.getStart(), mean.start()).toSeconds() / day.slotSeconds();
      storeUpdate(day, ReadingsUpdate.createForSlot(day, (int) slot, mean.watts()));
    }
    var batch = new ArrayList<Schedule>();
    schedules.drainTo(batch);
    batch.forEach(schedule -> storeUpdate(schedule.day(), schedule.update()));
  }

  private void storeUpdate(DeliveryDay day, ReadingsUpdate update) {
    try {
      meters.storeReadings(agent, day, update);
    } catch (RefusedException e) {
      logRefusal(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      logRefusal("they could not be synced to disk: " + e);
    }
  }

  /** Returns NaN for an invalid sample, so that the one before it does not go on. */
  private double parseSample(byte[] payload) {
    try {
      return ReadingsParser.parsePowerSample(payload, agent.powerLimitWatts());
    } catch (RefusedException e) {
      logRefusal(String.valueOf(e.getMessage()));
      return Double.NaN;
    }
  }

  private synchronized void addSample(double watts) {
    sampler.addSample(meters.getNow().truncatedTo(ChronoUnit.MILLIS), watts);
  }

  private synchronized List<PowerSampler.SlotMean> takeMeans() {
    return sampler.takeMeans(meters.getNow().truncatedTo(ChronoUnit.MILLIS));
  }

  private String getSampleTopic() {
    return Topics.getAgentTopic(agent) + "/meter";
  }

  /** A sensor repeats its error every few seconds, and the text can quote a value. */
  private void logRefusal(String error) {
    String kind = error.replaceAll("\"[^\"]*\"|[-0-9.]+", "");
    if (!kind.equals(lastError)) {
      lastError = kind;
      LOG.warn("Refused MQTT readings of agent {}: {}", agent.id(), Json.format(error));
    }
  }
}
