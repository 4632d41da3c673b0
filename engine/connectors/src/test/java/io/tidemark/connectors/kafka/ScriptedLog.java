package io.tidemark.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.TestTopic;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * A log for a {@link BrokerFront} to serve. A dot is an offset that is not served, a dash is a
 * delete, a small letter is a producer's event, and its capital is the commit.
 */
public record ScriptedLog(String offsets, int stableEnd, int batchesPerFetch) {
  public static String identityOf(KafkaSource source, RealSurroundings surroundings) {
    try (SourceMonitor monitor = source.monitor(surroundings)) {
      TestTopic.await(() -> monitor.latest() instanceof SourceMonitor.Found);
      return ((SourceMonitor.Found) monitor.latest()).identity();
    }
  }

  /** Returns the settings of a topic that keeps deletes for so long. */
  static DescribeConfigsResult settings(String policy, long retentionMillis) {
    return new DescribeConfigsResult()
        .setConfigs(
            List.of(
                setting("cleanup.policy", policy),
                setting("delete.retention.ms", "" + retentionMillis)));
  }

  private static DescribeConfigsResourceResult setting(String name, String value) {
    return new DescribeConfigsResourceResult().setName(name).setValue(value);
  }

  public void serveCompacted(ApiMessage request, ApiMessage answer, long retentionMillis) {
    if (answer instanceof DescribeConfigsResponseData described) {
      described.results().add(settings("compact", retentionMillis));
    } else {
      serve(request, answer);
    }
  }

  public void serve(ApiMessage request, ApiMessage answer) {
    var policy = setting("cleanup.policy", "delete");
    switch (answer) {
      case DescribeConfigsResponseData settings ->
          settings.results().add(new DescribeConfigsResult().setConfigs(List.of(policy)));
      case FetchResponseData fetched ->
          fetched
              .responses()
              .getFirst()
              .partitions()
              .getFirst()
              .setErrorCode((short) 0)
              .setHighWatermark(offsets.length())
              .setLastStableOffset(stableEnd)
              .setRecords(batchesFor((FetchRequestData) request));
      default -> {}
    }
  }

  public static int offsetOf(FetchRequestData fetch) {
    return (int) fetch.topics().getFirst().partitions().getFirst().fetchOffset();
  }

  private MemoryRecords batchesFor(FetchRequestData fetch) {
    ByteBuffer bytes = ByteBuffer.allocate(100 * batchesPerFetch);
    IntStream.range(offsetOf(fetch), fetch.isolationLevel() == 0 ? offsets.length() : stableEnd)
        .filter(offset -> offsets.charAt(offset) != '.')
        .limit(batchesPerFetch)
        .forEach(offset -> bytes.put(batchAt(offset).buffer()));
    return MemoryRecords.readableRecords(bytes.flip());
  }

  private MemoryRecords batchAt(int offset) {
    if (offsets.charAt(offset) == '-') {
      return MemoryRecords.withRecords(
          offset, Compression.NONE, 0, new SimpleRecord(new byte[1], null));
    }
    char producer = Character.toLowerCase(offsets.charAt(offset));
    var event = new SimpleRecord("{}".getBytes(UTF_8));
    var commit = new EndTransactionMarker(ControlRecordType.COMMIT, 0);
    return producer == offsets.charAt(offset)
        ? MemoryRecords.withTransactionalRecords(
            offset, Compression.NONE, producer, (short) 0, 0, 0, event)
        : MemoryRecords.withEndTransactionMarker(offset, 0, 0, producer, (short) 0, commit);
  }
}
