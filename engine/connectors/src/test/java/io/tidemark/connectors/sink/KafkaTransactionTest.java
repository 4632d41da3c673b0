package io.tidemark.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.catalog.Sink;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaTransactionTest {
  private static final Map<String, String> OPTIONS =
      Map.of("connector", "kafka", "brokers", "localhost:1", "topic", "out", "format", "json");

  private final KafkaSink sink = new KafkaSink(new Sink("out", List.of(), OPTIONS), _ -> {});
  private final ProducerRecord<byte[], byte[]> position = ProgressTopic.record(sink, "slice", "1");
  private String refusingTopic = "";

  private final MockProducer<byte[], byte[]> producer =
      new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer()) {
        @Override
        public synchronized void flush() {
          if (!flushed() && uncommittedRecords().getLast().topic().equals(refusingTopic)) {
            errorNext(new NetworkException("not written"));
          }
          super.flush();
        }

        @Override
        public void commitTransaction() {
          assertThat(flushed()).as("all records are acknowledged").isTrue();
          super.commitTransaction();
        }
      };

  KafkaTransactionTest() {
    producer.initTransactions();
  }

  @Test
  void theBrokersHaveThePositionBeforeTheCommitBegins() throws Exception {
    try (KafkaTransaction transaction = new KafkaTransaction(sink, producer, 1, 1 << 20)) {
      transaction.commit(position);
    }

    assertThat(producer.history())
        .extracting(ProducerRecord::topic)
        .containsExactly(sink.progressTopic);
  }

  @ParameterizedTest
  @ValueSource(strings = {"out", "_tidemark_sink_progress"})
  void aRecordThatWasNotWrittenAbortsThoughTheProducerWouldCommit(String topic) {
    refusingTopic = topic;

    assertThatThrownBy(
            () -> {
              try (KafkaTransaction transaction =
                  new KafkaTransaction(sink, producer, 1, 1 << 20)) {
                transaction.add(new ProducerRecord<>("out", new byte[1]));
                transaction.commit(position);
              }
            })
        .hasMessageContaining("not written");

    assertThat(producer.transactionAborted()).isTrue();
    assertThat(producer.history()).isEmpty();
  }

  @Test
  void recordsBeyondTheBufferAreNotHeld() throws Exception {
    try (KafkaTransaction transaction = new KafkaTransaction(sink, producer, 1, 1000)) {
      transaction.add(new ProducerRecord<>("out", new byte[600]));
      assertThat(producer.flushed()).isFalse();
      transaction.add(new ProducerRecord<>("out", new byte[600]));
      assertThat(producer.flushed()).isTrue();
    }
  }
}
