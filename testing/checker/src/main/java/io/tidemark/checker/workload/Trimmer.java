package io.tidemark.checker.workload;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.LoggerFactory;

/** Deletes from Kafka what all archives of a topic say they have, so that backfills need them. */
final class Trimmer extends Client {
  private final List<Session> sessions = sessions();
  private final Topics topics;
  private final List<List<String>> sourcesByTopic;
  private final IntToLongFunction recorded;
  private final long[] trimmed = new long[Schema.FIRST_UPSERT_LOG];

  /** Takes what gives the offset up to which a log's events are in the history. */
  Trimmer(
      List<String> gateways,
      Consumer<Entry> history,
      Topics topics,
      Load load,
      IntToLongFunction recorded) {
    super(gateways, history);
    this.topics = topics;
    this.recorded = recorded;
    sourcesByTopic = sourcesByTopic(load);
  }

  /** Gives an archive to each source that appends. */
  static List<String> setUp(String url, Load load) {
    return sourcesByTopic(load).stream()
        .flatMap(List::stream)
        .map(source -> "ALTER SOURCE %1$s SET (archive = '%2$s/%1$s')".formatted(source, url))
        .toList();
  }

  @Override
  void step() {
    Map<TopicPartition, RecordsToDelete> doomed = new HashMap<>();
    for (int log = 0; log < trimmed.length; log++) {
      long offset = Math.min(archived(log), recorded.applyAsLong(log));
      if (offset > trimmed[log]) {
        trimmed[log] = offset;
        doomed.put(topics.partition(log), RecordsToDelete.beforeOffset(offset));
      }
    }
    if (!doomed.isEmpty()) {
      delete(doomed);
    }
    Clock.sleepMillis(1000);
  }

  private long archived(int log) {
    List<String> sources = sourcesByTopic.get(log / Schema.PARTITIONS);
    String sql =
        """
        SELECT min(next_offset) FROM tidemark.archive_offsets
        WHERE source IN ('%s') AND partition_id = %d HAVING count(*) = %d\
        """
            .formatted(String.join("', '", sources), log % Schema.PARTITIONS, sources.size());
    return anyOf(sessions).number(sql).orElse(0);
  }

  private void delete(Map<TopicPartition, RecordsToDelete> doomed) {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", topics.brokers()))) {
      admin.deleteRecords(doomed).all().get();
      history.accept(new Entry.Trim(Clock.now()));
    } catch (ExecutionException e) {
      LoggerFactory.getLogger(Trimmer.class).warn("Kafka keeps its records: {}", e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static List<List<String>> sourcesByTopic(Load load) {
    List<String> plain = new ArrayList<>(List.of("check_plain"));
    List<String> transactional = new ArrayList<>(List.of("check_transactional"));
    if (load.windows) {
      plain.add("check_timed");
    }
    if (load.ordered) {
      plain.add("check_trades");
      transactional.add("check_quotes");
    }
    return List.of(plain, transactional);
  }
}
