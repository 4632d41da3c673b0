package io.tidemark.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.kafka.batch.FetchBudget;
import io.tidemark.connectors.kafka.batch.FetchedBatches;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.connectors.kafka.gaps.Moment;
import io.tidemark.types.MemoryPool;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Answers that only a broker in trouble gives. */
class PartitionBufferTest {
  private static final long PRODUCER = 7;

  private final PartitionBuffer partition =
      new PartitionBuffer(new FetchBudget(new MemoryPool(2 << 20)), "log", 0, 0);

  @Test
  void anUnreadTailThatIsLostLeavesNoBacklog() throws UnreadableLog {
    fetch(MemoryRecords.EMPTY, 100);
    fetch(MemoryRecords.EMPTY, 0);

    assertThat(partition.eventsLeft()).isZero();
  }

  @Test
  void anUnlistedTransactionIsLeftOutHoweverFarAwayItsMarkerIs() throws UnreadableLog {
    fetch(event(0), 4);
    partition.searched(event(1).batches(), 4);
    assertThat(partition.isReady()).isFalse();
    assertThat(partition.searchOffset()).isEqualTo(2);
    partition.searched(marker(2, ControlRecordType.ABORT).batches(), 4);

    fetch(event(1), 4);
    fetch(marker(2, ControlRecordType.ABORT), 4);

    assertThat(partition.nextOrder()).isNull();
    assertThat(partition.position()).isEqualTo(3);
  }

  @Test
  void anUnlistedTransactionWhoseMarkerIsInTheSameFetchIsLeftOut() throws UnreadableLog {
    ByteBuffer bytes = ByteBuffer.allocate(1000);
    Stream.of(
            event(0),
            marker(1, ControlRecordType.COMMIT),
            event(2),
            marker(3, ControlRecordType.ABORT))
        .forEach(records -> bytes.put(records.buffer()));

    FetchedBatches fetched =
        FetchedBatches.of(
            new PartitionData().setRecords(MemoryRecords.readableRecords(bytes.flip())), 0);

    assertThat(fetched.committed()).extracting(batch -> batch.baseOffset()).containsExactly(0L);
  }

  @Test
  void aMarkerThatANewLeaderDoesNotShowYetIsNotTakenForCompacted() throws UnreadableLog {
    fetch(event(0), 2);
    partition.searched(List.of(), 1);

    assertThat(partition.isReady()).isFalse();
    assertThat(partition.wantsMore(1, true)).isTrue();
    assertThat(partition.fetchOffset()).isZero();
  }

  @Test
  void aProducerMayAbortItsNextTransaction() throws UnreadableLog {
    fetch(event(0), 4);
    partition.searched(marker(1, ControlRecordType.COMMIT).batches(), 4);
    fetch(marker(1, ControlRecordType.COMMIT), 4, abortedFrom(2));
    fetch(event(2), 4, abortedFrom(2));
    fetch(marker(3, ControlRecordType.ABORT), 4, abortedFrom(2));

    assertThat(partition.isCaughtUp()).isTrue();
    assertThat(partition.nextOrder()).isNotNull();
  }

  private void fetch(MemoryRecords records, long stableEnd, AbortedTransaction... aborted)
      throws UnreadableLog {
    PartitionData data =
        new PartitionData().setRecords(records).setAbortedTransactions(List.of(aborted));
    partition.append(FetchedBatches.of(data, 0), stableEnd, stableEnd, new Moment(0, 0), false);
  }

  private static MemoryRecords event(long offset) {
    return MemoryRecords.withTransactionalRecords(
        offset, Compression.NONE, PRODUCER, (short) 0, 0, 0, new SimpleRecord(new byte[1]));
  }

  private static MemoryRecords marker(long offset, ControlRecordType type) {
    return MemoryRecords.withEndTransactionMarker(
        offset, 0, 0, PRODUCER, (short) 0, new EndTransactionMarker(type, 0));
  }

  private static AbortedTransaction abortedFrom(long offset) {
    return new AbortedTransaction().setProducerId(PRODUCER).setFirstOffset(offset);
  }
}
