// The Kafka side of several-brokers.py, with Kafka's own Java clients.
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

public class Feed {
  static String brokers;

  public static void main(String[] args) throws Exception {
    brokers = args[1];
    if (args[0].equals("dump")) {
      dump(args[2]);
      return;
    }
    Path stop = Path.of(args[2]);
    Admin admin = Admin.create(Map.of("bootstrap.servers", brokers));
    Map<String, String> compacted = Map.of("cleanup.policy", "compact", "segment.ms", "3000", "min.cleanable.dirty.ratio", "0.01");
    List<NewTopic> topics = new ArrayList<>();
    for (String name : List.of("plain", "tx", "ups", "out_append", "out_upsert")) {
      topics.add(new NewTopic(name, 3, (short) 3).configs(name.equals("ups") ? compacted : Map.of()));
    }
    admin.createTopics(topics).all().get();
    Thread.sleep(3000);
    System.out.println("ready");
    Thread transactions = Thread.ofPlatform().start(() -> transact(stop));
    Random random = new Random(1);
    try (var producer = producer(Map.of())) {
      for (long id = 0; !Files.exists(stop); id++) {
        producer.send(new ProducerRecord<>("plain", "" + id, "{\"id\":" + id + "}"));
        producer.send(new ProducerRecord<>("ups", "" + random.nextInt(200), random.nextInt(5) == 0 ? null : "{\"id\":" + id + "}"));
        Thread.sleep(10);
        if (id % 1500 == 1499) {
          admin.electLeaders(ElectionType.PREFERRED, null);
        }
      }
    }
    transactions.join();
    System.exit(0);
  }

  static KafkaProducer<String, String> producer(Map<String, Object> more) {
    Map<String, Object> config = new HashMap<>(more);
    config.putAll(Map.of("bootstrap.servers", brokers, "request.timeout.ms", 4000));
    return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
  }

  static void transact(Path stop) {
    Random random = new Random(2);
    long id = 0;
    while (!Files.exists(stop)) {
      try (var producer = producer(Map.of("transactional.id", "feed"))) {
        producer.initTransactions();
        while (!Files.exists(stop)) {
          producer.beginTransaction();
          for (int i = 0; i < 10; i++, id++) {
            producer.send(new ProducerRecord<>("tx", "" + id, "{\"id\":" + id + "}"));
          }
          producer.flush();
          Thread.sleep(100);
          if (random.nextInt(3) == 0) producer.abortTransaction();
          else producer.commitTransaction();
        }
      } catch (Exception e) {
        System.out.println("transaction: " + e);
      }
    }
  }

  static void dump(String file) throws Exception {
    Map<String, Object> config = Map.of("bootstrap.servers", brokers, "isolation.level", "read_committed", "auto.offset.reset", "earliest");
    try (var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
        var out = Files.newBufferedWriter(Path.of(file))) {
      List<TopicPartition> all = new ArrayList<>();
      for (String name : List.of("plain", "tx", "ups", "out_append", "out_upsert")) {
        for (int p = 0; p < 3; p++) all.add(new TopicPartition(name, p));
      }
      consumer.assign(all);
      var ends = consumer.endOffsets(all);
      while (all.stream().anyMatch(p -> consumer.position(p) < ends.get(p))) {
        for (var r : consumer.poll(Duration.ofMillis(200))) {
          out.write(r.topic() + "\t" + r.partition() + "\t" + r.offset() + "\t" + r.key() + "\t" + r.value() + "\n");
        }
      }
    }
  }
}
