package io.tidemark.connectors.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.connectors.registry.UnreadableRecord;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;

class AvroSizeTest {
  private static final Schema NULLS = Schema.createArray(Schema.create(Schema.Type.NULL));

  @Test
  void aValueIsMeasuredWithoutBeingKept() throws UnreadableRecord {
    AvroToJson text = new AvroToJson(List.of());
    byte[] manyNulls = {-128, -128, 1, 0};
    int measured = text.measure(NULLS, manyNulls, 0, manyNulls.length);
    assertThat(text.bytes().length).isLessThan(100);
    text.add(NULLS, manyNulls, 0, manyNulls.length, null);
    assertThat(text.size()).isEqualTo(measured).isGreaterThan(40_000);
  }

  @Test
  void aTinyValueWeighsWhatItComesTo() throws UnreadableRecord {
    Schema nested = Schema.create(Schema.Type.NULL);
    for (int level = 0; level < 12; level++) {
      nested =
          SchemaBuilder.record("level" + level)
              .fields()
              .name("a")
              .type(nested)
              .noDefault()
              .name("b")
              .type(nested)
              .noDefault()
              .endRecord();
    }
    assertWeighed(NULLS, new byte[] {-128, -128, 1, 0});
    assertWeighed(nested, new byte[0]);
  }

  private static void assertWeighed(Schema schema, byte[] value) throws UnreadableRecord {
    AvroToJson text = new AvroToJson(List.of());
    int weight = text.weigh(schema, value, 0, value.length);
    text.add(schema, value, 0, value.length, null);
    assertThat(weight).isEqualTo(text.size()).isGreaterThan(40_000);
  }

  @Test
  void aFewBytesCannotStandForMegabytes() {
    byte[] millionNulls = {-128, -128, -128, 1, 0};
    assertThatThrownBy(
            () -> new AvroToJson(List.of()).add(NULLS, millionNulls, 0, millionNulls.length, null))
        .hasMessageContaining("too large");
  }
}
