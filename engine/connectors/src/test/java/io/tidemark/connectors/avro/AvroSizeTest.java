package io.tidemark.connectors.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Test;

class AvroSizeTest {
  private static final Schema NULLS = Schema.createArray(Schema.create(Schema.Type.NULL));

  @Test
  void aValueIsMeasuredWithoutBeingKept() throws UnreadableAvro {
    AvroToJson text = new AvroToJson(List.of());
    byte[] manyNulls = {-128, -128, 1, 0};
    int measured = text.measure(NULLS, manyNulls, 0, manyNulls.length);
    assertThat(text.bytes().length).isLessThan(100);
    text.add(NULLS, manyNulls, 0, manyNulls.length, null);
    assertThat(text.size()).isEqualTo(measured).isGreaterThan(40_000);
  }

  @Test
  void aFewBytesCannotStandForMegabytes() {
    byte[] millionNulls = {-128, -128, -128, 1, 0};
    assertThatThrownBy(
            () -> new AvroToJson(List.of()).add(NULLS, millionNulls, 0, millionNulls.length, null))
        .hasMessageContaining("too large");
  }
}
