package io.tidemark.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KeptInputsTest {
  @ParameterizedTest
  @EnumSource
  void noKeptInputBreaksItsParser(Target target) {
    assertThat(target.inputs())
        .isNotEmpty()
        .allSatisfy(input ->
            assertThatCode(() -> target.check(input))
                .as("%s", Target.spell(input))
                .doesNotThrowAnyException());
  }
}
