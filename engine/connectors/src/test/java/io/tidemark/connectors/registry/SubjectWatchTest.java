package io.tidemark.connectors.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.registry.SchemaLanguage.Versions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SubjectWatchTest {
  @Test
  void aSchemaThatRefersToOtherTextsIsNotListed() {
    assertThat(heardOf("cents", "bill").lists(List.of("amount", "bill"))).isFalse();
  }

  @Test
  void aVersionWhoseReferenceIsGoneIsStillListed() {
    assertThat(heardOf("bill").lists(List.of("cents", "bill"))).isTrue();
  }

  private static SubjectWatch.Heard<String> heardOf(String... texts) {
    return new SubjectWatch.Heard<>(
        null, 1, 0, null, new Versions(List.of(List.of(texts)), true), Map.of());
  }
}
