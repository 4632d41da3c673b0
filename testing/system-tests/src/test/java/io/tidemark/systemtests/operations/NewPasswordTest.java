package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.run;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class NewPasswordTest {
  @Test
  void aRollingRestartWithTheOldPasswordBringsInTheNewOne(@TempDir Path dir) throws Exception {
    try (SecuredCluster cluster = SecuredCluster.start(dir)) {
      String next = SecuredCluster.createCredentials(dir.resolve("next"));
      Files.copy(
          dir.resolve("next/tidemark.scram"),
          cluster.keys().resolve("tidemark.scram"),
          REPLACE_EXISTING);

      cluster.nodes().restartInTurn();

      for (int node = 0; node < 3; node++) {
        try (Connection connection = cluster.connect(node, "tidemark", next)) {
          assertThat(run(connection, "SELECT current_user")).isEqualTo("tidemark");
        }
      }
      assertThatThrownBy(() -> cluster.connect(0, "tidemark", cluster.password()))
          .hasMessageContaining("password authentication failed");
    }
  }
}
