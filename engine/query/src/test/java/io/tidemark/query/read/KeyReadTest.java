package io.tidemark.query.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyReadTest {
  private static final int ROWS = 100;
  private static final byte[] WIDE = new byte[100_000];

  /** Has a wide row under each key of one byte below {@link #ROWS}. */
  private static final class WideRows implements ShardReader {
    @Override
    public void get(TableId table, BytesVector keys, BytesVector values) {
      IntStream.range(0, keys.size).forEach(_ -> values.add(WIDE));
    }

    @Override
    public int scan(
        TableId table,
        KeyRange range,
        byte @Nullable [] after,
        int limit,
        BytesVector keys,
        BytesVector values) {
      int first = after == null ? 0 : after[0] + 1;
      int count = Math.min(limit, ROWS - first);
      for (int key = first; key < first + count; key++) {
        keys.add(new byte[] {(byte) key});
        values.add(WIDE);
      }
      return count;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void wideRowsComeInSmallAnswersAndEachOnce(boolean whole) {
    BytesVector wanted = new BytesVector();
    if (whole) {
      IntStream.range(0, ROWS).forEach(key -> wanted.add(new byte[] {(byte) key}));
    } else {
      wanted.add(new byte[0]);
    }
    TableId table = new TableId(new RelationId(1000), 0, true);
    byte[] request = new KeyRead(table, whole, wanted, KeyRange.ALL, 512, null).encode();
    List<Integer> found = new ArrayList<>();
    while (request != null) {
      WireReader in = new WireReader(request);
      byte[] answer = KeyRead.serve(RequestKind.read(in), in, new WideRows());
      assertThat(answer.length).isLessThan(2 << 20);
      BytesVector keys = new BytesVector();
      BytesVector values = new BytesVector();
      request = KeyRead.readAnswer(answer, keys, values);
      assertThat(values.size).isEqualTo(keys.size);
      IntStream.range(0, keys.size).forEach(row -> found.add((int) keys.bytes(row)[0]));
    }
    assertThat(found).isEqualTo(IntStream.range(0, ROWS).boxed().toList());
  }
}
