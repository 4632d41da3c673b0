package io.tidemark.connectors.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.SourceOptions;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGProperty;

class PemSocketsTest {
  @ParameterizedTest
  @CsvSource({
    "db1, , verify-full",
    "192.0.2.1, , verify-full",
    "127.0.0.1.example.com, , verify-full",
    "db1, prefer, prefer",
    "localhost, , prefer",
    "127.0.0.2, , prefer",
    "::1, , prefer",
    "::1, verify-full, verify-full"
  })
  void aServerBeyondThisMachineMustByDefaultProveItsName(String host, String given, String mode) {
    Properties login = new Properties();
    PemSockets.configure(
        new SourceOptions(given == null ? Map.of() : Map.of("ssl_mode", given)), host, login);
    assertThat(PGProperty.SSL_MODE.getOrDefault(login)).isEqualTo(mode);
  }
}
