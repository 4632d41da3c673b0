package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.rights.User;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A user that can be created can also log in. */
class UsersTest extends GatewayFixture {
  @Test
  void aLongNameIsCutAtLoginAsItIsInStatements() throws IOException {
    String name = "ä".repeat(31);
    cluster.catalog = cluster.catalog.withUser(name, new User(name, false, null, false, 1));
    try (WireClient user = new WireClient(gateway.address())) {
      user.untyped(3 << 16, "user", "ä".repeat(40), "database", "tidemark", "");
      assertThat(user.untilReady()).endsWith("ready I");
      assertThat(user.value("SELECT length(current_user)")).isEqualTo("31");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\\u00ad", "\\u200b\\ufeff"})
  void aPasswordOfWhichClientsKeepNothingIsRefused(String password) throws IOException {
    assertThat(client.query("CREATE USER ada PASSWORD E'%s'".formatted(password)))
        .startsWith("ERROR 22023");
  }
}
