package io.tidemark.systemtests.cases;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.systemtests.operations.FakeRegistry;
import io.tidemark.testkit.KafkaBroker;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** The topics and schemas of one case. They get other names and ids, so that cases do not meet. */
final class Topics implements AutoCloseable {
  private static final Pattern OPTION = Pattern.compile("\\btopic\\s*=\\s*'([^']+)'");
  private static final Pattern HEX = Pattern.compile("<hex ([0-9a-fA-F ]*)>");
  private static final Pattern AVRO = Pattern.compile("<avro (\\d+)>(.*)");
  private static final Pattern HEADER = Pattern.compile("<header ([^=]+)=([^>]*)> ");
  private static final Pattern FRAMED = Pattern.compile("<schema (\\d+)>(.*)");

  private final KafkaBroker kafka;
  private final FakeRegistry registry;
  private final String prefix;
  private final KafkaProducer<byte[], byte[]> producer;
  private final Set<String> created = new HashSet<>();
  private final Map<String, String> schemas = new HashMap<>();
  private final Map<String, Long> lastOffsets = new HashMap<>();

  Topics(KafkaBroker kafka, FakeRegistry registry, Path file) {
    this.kafka = kafka;
    this.registry = registry;
    prefix = file.getFileName() + "-";
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.address()),
            new ByteArraySerializer(),
            new ByteArraySerializer());
  }

  /** Puts the real addresses and topics into a statement. */
  String resolve(String sql) {
    return OPTION
        .matcher(sql.replace("$BROKERS", kafka.address()).replace("$REGISTRY", registry.url()))
        .replaceAll(option -> "topic = '" + topic(option.group(1)) + "'");
  }

  void register(String id, String schema) {
    schemas.put(id, schema);
  }

  void send(String name, String record)
      throws IOException, ExecutionException, InterruptedException {
    String[] parts = HEADER.matcher(record).replaceAll("").split(" => ", 2);
    byte[] key = parts.length == 2 ? bytesOf(parts[0]) : null;
    byte[] value = bytesOf(parts[parts.length - 1]);
    schemas.forEach((id, schema) -> {
      if (parts[parts.length - 1].matches("(?s)<(avro|schema) " + id + ">.*")) {
        registry.addVersion(topic(name) + "-value", schema);
      }
    });
    var sent = new ProducerRecord<>(topic(name), key, value);
    for (Matcher header = HEADER.matcher(record); header.find(); ) {
      sent.headers().add(header.group(1), header.group(2).getBytes(UTF_8));
    }
    lastOffsets.put(name, producer.send(sent).get().offset());
  }

  /** Returns the offset of each topic's last record, by the case's name for the topic. */
  Map<String, Long> lastOffsets() {
    return lastOffsets;
  }

  @Override
  public void close() {
    producer.close();
  }

  private String topic(String name) {
    if (created.add(name)) {
      kafka.createTopic(prefix + name, 1);
    }
    return prefix + name;
  }

  private byte @Nullable [] bytesOf(String text) throws IOException {
    if (text.equals("<none>")) {
      return null;
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Matcher avro = AVRO.matcher(text);
    Matcher framed = FRAMED.matcher(text);
    if (avro.matches()) {
      bytes.write(header(avro.group(1)));
      AvroValues.write(schemas.get(avro.group(1)), avro.group(2), bytes);
      return bytes.toByteArray();
    } else if (framed.matches()) {
      bytes.write(header(framed.group(1)));
      bytes.write(bytesOf(framed.group(2)));
      return bytes.toByteArray();
    }
    int at = 0;
    for (Matcher hex = HEX.matcher(text); hex.find(); at = hex.end()) {
      bytes.write(text.substring(at, hex.start()).getBytes(UTF_8));
      bytes.write(HexFormat.of().parseHex(hex.group(1).replace(" ", "")));
    }
    bytes.write(text.substring(at).getBytes(UTF_8));
    return bytes.toByteArray();
  }

  private byte[] header(String id) {
    String schema = requireNonNull(schemas.get(id), "no such schema");
    return ByteBuffer.allocate(5).putInt(1, registry.register(schema)).array();
  }
}
