package io.tidemark.connectors.registry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeptSchemasTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"name": "a", "fields": [{"x": 1, "y": 2}]} | {"fields":[{"y":2,"x":1}],"name":"a"} | true
          {"fields": [1, 2]} | {"fields": [2, 1]} | false
          {"default": "a b"} | {"default": "ab"} | false
          message A { int32 a = 1; } | message A {int32 a=1;} | true
          message A { int32 a = 1; } | message A { int32 a = 2; } | false
          """)
  void onlyWhatASchemaSaysTellsItFromAnother(String one, String other, boolean areAlike) {
    assertThat(KeptSchemas.areAlike(List.of(one), List.of(other))).isEqualTo(areAlike);
  }
}
