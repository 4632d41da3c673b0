package io.tidemark.types;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.text.DateSpellings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DateSpellingsTest {
  @ParameterizedTest
  @ValueSource(strings = {"03/04/2026", "12.11.2026 10:00", "23/11/26"})
  void aDateThatCanMeanTwoDaysHasNoReading(String text) {
    assertThat(DateSpellings.onlyReading(text)).isEmpty();
  }
}
