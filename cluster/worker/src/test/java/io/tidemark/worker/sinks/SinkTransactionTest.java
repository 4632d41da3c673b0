package io.tidemark.worker.sinks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.SinkTarget.Changes;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.dataflow.sink.OutboxFormat;
import io.tidemark.dataflow.sink.OutboxReader;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Release 0.4.0 could leave a negative row in the outbox of an appending sink. */
class SinkTransactionTest {
  private static final RelationId ID = new RelationId(1000);
  private static final Sink SINK =
      new Sink("out", List.of(new Column("n", SqlType.BIGINT)), Map.of("envelope", "append"));
  private static final long EPOCH = 7;
  private static final byte CHUNK = 2;

  @Test
  void aNegativeRowStopsAnAppendingSink() {
    assertThat(changesOfARowWithWeight(2).size()).isEqualTo(2);

    assertThatThrownBy(() -> changesOfARowWithWeight(-1))
        .hasMessageContaining("has left the view at epoch " + EPOCH)
        .isInstanceOfSatisfying(
            SinkFailure.class,
            failure -> assertThat(failure.kind()).isEqualTo(SinkFailure.Kind.LASTING));
  }

  private static Changes changesOfARowWithWeight(long weight) {
    Records stored = new Records();
    stored.keys.add(ByteBuffer.allocate(17).putLong(EPOCH).put(CHUNK).putLong(0).array());
    stored.values.add(chunk(weight));
    HeapShard shard = new HeapShard();
    shard.put(new TableId(ID, SinkProgress.OUTBOX_PART, true), stored.keys, stored.values);
    byte[] start = OutboxFormat.endOf(0);
    OutboxReader outbox = new OutboxReader(SINK, ID, shard, start, EPOCH);
    return new SinkTransaction(SINK, outbox, start, 0, 1 << 20).changes().next();
  }

  private static byte[] chunk(long weight) {
    LongVector values = new LongVector();
    values.add(1);
    byte[] row =
        RowFormat.ordered(List.of(SqlType.BIGINT), List.of())
            .encodeWhole(new Vector[] {values}, null, 1)
            .bytes(0);
    BytesVector weights = new BytesVector();
    Counts.append(weights, weight);
    ByteArrayOutputStream chunk = new ByteArrayOutputStream();
    byte[] length = new byte[Varint.MAX_BYTES];
    chunk.write(length, 0, Varint.write(length, 0, row.length));
    chunk.writeBytes(row);
    chunk.writeBytes(weights.bytes(0));
    return chunk.toByteArray();
  }
}
