package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowOrder;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An envelope is told from a row whatever shape the decoder has learned, and whatever is wanted.
 */
class EnvelopeTest {
  private static final String ROW = "{\"id\":1,\"item\":\"tea\",\"n\":2,\"body\":{\"n\":1}}";
  private static final String ENVELOPE = "{\"id\":9,\"body\":{\"item\":\"tea\",\"n\":3}}";

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void anEnvelopeThatFitsTheShapeOfTheRowsIsRejected(int wantedColumns) {
    BitSet wanted = new BitSet();
    wanted.set(0, wantedColumns);
    JsonDecoder decoder =
        new JsonDecoder(
            List.of(
                new Column("id", SqlType.BIGINT),
                new Column("item", SqlType.TEXT),
                new Column("n", SqlType.INTEGER)),
            wanted);
    byte[] bytes = (ROW + ENVELOPE + " ".repeat(64)).getBytes(UTF_8);
    List<Integer> rejected = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      Events events = new Events().in(bytes);
      for (int event = 0; event < 100; event++) {
        var _ = events.add(0, ROW.length());
      }
      var _ = events.add(ROW.length(), ROW.length() + ENVELOPE.length());
      decoder.addAll(events, (event, _) -> rejected.add(event));
    }
    assertThat(rejected).containsExactly(100, 100, 100, 100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'schema':{'type':'struct','fields':[]},'payload':{'n':1,'payload':7}}",
      })
  void noShapeTakesAnEventAsItStandsThatMustBeOpened(String event) {
    BitSet wanted = new BitSet();
    wanted.set(0, 2);
    JsonDecoder decoder =
        new JsonDecoder(
            List.of(new Column("n", SqlType.INTEGER), new Column("payload", SqlType.JSONB)),
            wanted);
    byte[] bytes = (event.replace('\'', '"') + " ".repeat(64)).getBytes(UTF_8);
    for (int round = 0; round < 4; round++) {
      Events events = new Events().in(bytes);
      for (int i = 0; i < 100; i++) {
        var _ = events.add(0, event.length());
      }
      decoder.addAll(events, (_, _) -> {});
    }
    Vector payloads = decoder.column(1);
    assertThat(payloads.size).isEqualTo(400);
    assertThat(RowOrder.compareValues(payloads, 399, TextFormat.parse(SqlType.JSONB, "7"), 0))
        .isZero();
  }
}
