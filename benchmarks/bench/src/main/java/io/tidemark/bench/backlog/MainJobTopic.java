package io.tidemark.bench.backlog;

import io.tidemark.bench.load.EventJson;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import java.util.List;
import java.util.stream.Stream;

/** One of Marrowgate's three streams, with the events that are due up to an instant. */
public record MainJobTopic(Marketplace marketplace, EventStream stream, long endMillis)
    implements Topic {
  public static List<Topic> all(Marketplace marketplace, long endMillis) {
    return Stream.of(EventStream.values())
        .<Topic>map(stream -> new MainJobTopic(marketplace, stream, endMillis))
        .toList();
  }

  @Override
  public String name() {
    return stream.sqlName();
  }

  @Override
  public int partitions() {
    return marketplace.schedule().partitions();
  }

  @Override
  public void generate(int partition, Sink sink) {
    Schedule schedule = marketplace.schedule();
    EventJson json = new EventJson(marketplace, stream);
    long end = schedule.endOffset(stream, partition, endMillis);
    for (long offset = 0; offset < end; offset++) {
      sink.accept(schedule.dueMillis(stream, partition, offset), null, json.at(partition, offset));
    }
  }
}
