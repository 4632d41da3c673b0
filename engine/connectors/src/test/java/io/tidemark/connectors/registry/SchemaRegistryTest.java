package io.tidemark.connectors.registry;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.SourceOptions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import org.apache.avro.Schema;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaRegistryTest {
  @ParameterizedTest
  @CsvSource({"409, LASTING", "422, LASTING", "403, PASSING", "500, PASSING"})
  void aRefusedSchemaComesWithTheRegistrysReason(int status, SinkFailure.Kind kind)
      throws Exception {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            HttpHandlers.of(status, Headers.of(), "{\"message\": \"it is read-only\"}"));
    server.start();
    try {
      String url = "http://localhost:" + server.getAddress().getPort();
      var registry =
          new SchemaRegistry(new SourceOptions(Map.of("registry", url, "topic", "t")), false);

      assertThatThrownBy(() -> registry.register("t-value", Schema.create(Schema.Type.INT)))
          .hasFieldOrPropertyWithValue("kind", kind)
          .hasMessageEndingWith(": it is read-only");
    } finally {
      server.stop(0);
    }
  }
}
