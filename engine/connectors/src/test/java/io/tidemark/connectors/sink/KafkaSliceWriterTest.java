package io.tidemark.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.Sink;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

class KafkaSliceWriterTest {
  @Test
  void theBrokersHaveThePositionBeforeTheCommitBegins() {
    Map<String, String> options =
        Map.of("connector", "kafka", "brokers", "localhost:1", "topic", "out", "format", "json");
    KafkaSink sink = new KafkaSink(new Sink("out", List.of(), options), _ -> {});
    MockProducer<byte[], byte[]> producer =
        new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer()) {
          @Override
          public void commitTransaction() {
            assertThat(flushed()).as("all records are acknowledged").isTrue();
            super.commitTransaction();
          }
        };
    producer.initTransactions();

    KafkaSliceWriter writer = new KafkaSliceWriter(sink, "slice", 1 << 20);
    writer.transact(producer, Collections.emptyIterator(), "position");
    writer.close();

    assertThat(producer.history())
        .extracting(ProducerRecord::topic)
        .containsExactly(sink.progressTopic);
  }
}
