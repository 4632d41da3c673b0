package io.tidemark.plan.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class MirrorsTest {
  @Test
  void aSourceThatWasCreatedWithAnothersListCanFollowAMirror() {
    Mirrors copied = Mirrors.of(Map.of(Mirrors.OPTION, "first second:5:7"));
    String identity = copied.identityOf("rebuilt");

    Mirrors next =
        Mirrors.of(Map.of(Mirrors.OPTION, copied.then(identity, "mirror", new long[] {9})));

    assertThat(next.identityOf("mirror")).isEqualTo(identity);
    assertThat(next.identityOf("rebuilt")).isNotEqualTo(identity);
    assertThat(next.followed().getLast().offsetIn(0)).isEqualTo(9);
  }
}
