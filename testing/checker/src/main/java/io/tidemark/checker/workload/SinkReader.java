package io.tidemark.checker.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Creates sinks, and records their topics once the load has ended. */
final class SinkReader {
  private static final long PATIENCE = 60 * Clock.SECOND;

  private final Topics sent;
  private final Consumer<Entry> history;

  SinkReader(Topics events, Consumer<Entry> history) {
    sent =
        new Topics(
            events.brokers(),
            Stream.of(Query.sent()).map(query -> events.names().getFirst() + "-" + query).toList());
    this.history = history;
  }

  /** Creates the topics, and returns the statements that create their sinks. */
  List<String> setUp() {
    var _ = Topics.create(sent.brokers(), sent.names());
    return IntStream.range(0, sent.names().size())
        .mapToObj(i -> Schema.createSink(Query.sent()[i], sent.brokers(), sent.names().get(i)))
        .toList();
  }

  void readAll(List<String> gateways) {
    history.accept(awaitSinks(gateways));
    // A transaction's markers are written after its commit has returned.
    Clock.sleepMillis(500);
    try (var consumer = sent.newConsumer()) {
      consumer.assign(
          IntStream.range(0, sent.names().size() * Schema.PARTITIONS)
              .mapToObj(sent::partition)
              .toList());
      consumer
          .endOffsets(consumer.assignment())
          .forEach((partition, end) -> {
            while (consumer.position(partition) < end) {
              consumer.poll(Duration.ofMillis(100)).forEach(this::note);
            }
          });
    }
  }

  private Entry awaitSinks(List<String> gateways) {
    AtomicLong reached = new AtomicLong();
    AtomicLong wanted = new AtomicLong(Long.MAX_VALUE);
    long start = Clock.now();
    for (int turn = 0; reached.get() < wanted.get() && Clock.now() - start < PATIENCE; turn++) {
      int gateway = turn % gateways.size();
      try (Session session = new Session(gateway, gateways.get(gateway), history)) {
        var _ =
            session.call(open -> {
              try (var sql = open.createStatement();
                  var row =
                      sql.executeQuery(
                          "SELECT min(sent_epoch), current_epoch() FROM tidemark.sinks WHERE name LIKE 'check%'")) {
                row.next();
                reached.set(row.getLong(1));
                wanted.accumulateAndGet(row.getLong(2), Math::min);
              }
            });
      }
      Clock.sleepMillis(100);
    }
    return new Entry.SinksDrained(reached.get(), wanted.get());
  }

  private void note(ConsumerRecord<byte[], byte[]> record) {
    Query query = Query.sent()[sent.names().indexOf(record.topic())];
    JsonNode change = JsonMapper.shared().readTree(record.value());
    history.accept(
        new Entry.Sent(
            query,
            Long.parseLong(
                new String(record.headers().lastHeader("tidemark-epoch").value(), UTF_8)),
            new String(record.key(), UTF_8),
            values(query, change.get("before")),
            values(query, change.get("after"))));
  }

  /** Returns all of a row's values, with those that the query reads first. */
  private static long[] values(Query query, JsonNode row) {
    return row.isNull()
        ? new long[0]
        : Stream.concat(query.columns().stream(), row.propertyNames().stream())
            .distinct()
            .map(row::get)
            .mapToLong(JsonNode::longValue)
            .toArray();
  }
}
