package io.tidemark.connectors.kafka.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers' transactions overlap, and the broker lists none of the aborted ones. */
class TransactionEndsTest {
  private static final int BATCHES = 10_000;

  private final Random random = new Random(1);
  private final List<MemoryRecords> log = new ArrayList<>();
  private final Map<Integer, BitSet> open = new HashMap<>();
  private final BitSet committed = new BitSet();
  private final TransactionEnds ends = new TransactionEnds();
  private int fetchedBatches;

  @Test
  void theLogIsFetchedAtMostTwice() throws UnreadableLog {
    write(32, 30);
    read(false);
    assertThat(fetchedBatches).isLessThanOrEqualTo(2 * log.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 32, 2000})
  void onlyCommittedEventsAreLeftThoughFetchesAreMadeAgain(int producers) throws UnreadableLog {
    // This one ends behind more markers than are kept.
    addEvent(producers);
    write(producers, 2);
    read(true);
  }

  private void write(int producers, int eventsPerTransaction) {
    while (log.size() < BATCHES) {
      int producer = random.nextInt(producers);
      addEvent(producer);
      if (random.nextInt(eventsPerTransaction) == 0) {
        addMarker(producer);
      }
    }
    List.copyOf(open.keySet()).forEach(this::addMarker);
  }

  private void addEvent(int producer) {
    open.computeIfAbsent(producer, _ -> new BitSet()).set(log.size());
    log.add(
        MemoryRecords.withTransactionalRecords(
            log.size(),
            Compression.NONE,
            producer,
            (short) 0,
            0,
            0,
            new SimpleRecord(new byte[1])));
  }

  private void addMarker(int producer) {
    BitSet events = open.remove(producer);
    boolean commits = random.nextBoolean();
    if (commits) {
      committed.or(events);
    }
    var marker =
        new EndTransactionMarker(commits ? ControlRecordType.COMMIT : ControlRecordType.ABORT, 0);
    log.add(MemoryRecords.withEndTransactionMarker(log.size(), 0, 0, producer, (short) 0, marker));
  }

  private void read(boolean goesBack) throws UnreadableLog {
    for (int position = 0; position < log.size(); ) {
      FetchedBatches fetched =
          FetchedBatches.of(new PartitionData().setRecords(fetch(position)), 0);
      ends.forgetBefore(position);
      ends.begin(fetched, log.size());
      while (ends.isSearching()) {
        ends.search(fetch((int) ends.searchOffset()).batches());
      }
      int from = position;
      assertThat(
              ends.finish(fetched).committed().stream()
                  .map(batch -> (int) batch.baseOffset() - from))
          .isEqualTo(committed.get(from, from + fetched.all().size()).stream().boxed().toList());
      position += goesBack ? random.nextInt(fetched.all().size() + 1) : fetched.all().size();
    }
  }

  private MemoryRecords fetch(int offset) {
    var batches = log.subList(offset, Math.min(log.size(), offset + random.nextInt(1, 20)));
    fetchedBatches += batches.size();
    ByteBuffer bytes = ByteBuffer.allocate(100 * batches.size());
    batches.forEach(batch -> bytes.put(batch.buffer()));
    return MemoryRecords.readableRecords(bytes.flip());
  }
}
