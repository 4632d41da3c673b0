package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.SourceType;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Utils;

/**
 * A source that reads a Kafka topic.
 *
 * @param seeds the brokers to ask first, with negative ids that no real broker has
 */
public record KafkaSource(List<Node> seeds, String topic, BrokerLogin login, RecordFormat format)
    implements SourceType {
  private static final int MAX_PORT = 65_535;

  public static KafkaSource of(
      List<Column> columns, List<Integer> primaryKey, SourceOptions options) {
    List<Node> seeds = new ArrayList<>();
    for (String address : options.text("brokers").split(",", -1)) {
      if (!address.strip().matches("\\S+:\\d{1,5}")) {
        throw invalidBrokers(options);
      }
      String host = Utils.getHost(address.strip());
      Integer port = Utils.getPort(address.strip());
      if (host == null || host.isEmpty() || port == null || port < 1 || port > MAX_PORT) {
        throw invalidBrokers(options);
      }
      seeds.add(new Node(-1 - seeds.size(), host, port));
    }
    String topic = options.text("topic");
    if (!topic.matches("[a-zA-Z0-9._-]{1,249}")) {
      throw options.invalid("topic", "up to 249 letters, digits, dots, dashes and underscores");
    }
    return new KafkaSource(
        seeds, topic, new BrokerLogin(options), new RecordFormat(columns, primaryKey, options));
  }

  @Override
  public SourceMonitor monitor(Surroundings surroundings) {
    return format.watching(
        KafkaMonitor.start(new TopicLink(this, surroundings), surroundings), surroundings.clock());
  }

  @Override
  public SourceReader reader(Surroundings surroundings, BitSet wanted) {
    return new KafkaReader(
        new TopicLink(this, surroundings),
        format.decoder(wanted, surroundings.clock()),
        surroundings.clock());
  }

  private static SqlException invalidBrokers(SourceOptions options) {
    return options.invalid("brokers", "host:port, or several of them with commas between");
  }
}
