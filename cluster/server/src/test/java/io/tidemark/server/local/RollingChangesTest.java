package io.tidemark.server.local;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollingChangesTest {
  @ParameterizedTest
  @ValueSource(strings = {"08006", "53300", "57P03", "XX000"})
  void aRestartIsRefusedIfTheClusterVersionCannotBeRead(String state) {
    assertThatThrownBy(() -> checkFailingWith(state))
        .hasMessageContainingAll("no node was stopped", "the reason");
  }

  @Test
  void aReleaseWithoutTheTableMayBeRestarted() {
    assertThatCode(() -> checkFailingWith("42P01")).doesNotThrowAnyException();
  }

  private static void checkFailingWith(String state) {
    RollingChanges.checkClusterVersion(() -> {
      throw new SQLException("the reason", state);
    });
  }
}
