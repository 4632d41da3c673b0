package io.tidemark.systemtests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import tools.jackson.databind.json.JsonMapper;

/** The two calls of a schema registry that readers make, behind TLS and a password. */
final class FakeRegistry implements AutoCloseable {
  private final HttpsServer server;
  private final String authorization;
  private final List<String> schemas = new CopyOnWriteArrayList<>();
  volatile boolean down;

  FakeRegistry(SSLContext tls, String login) throws IOException {
    authorization = "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8));
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.createContext("/", this::serve);
    server.start();
  }

  String url() {
    return "https://localhost:" + server.getAddress().getPort();
  }

  /**
   * Registers the schema, and has Avro's own writer encode a value that is given in Avro's JSON.
   */
  byte[] encode(String schemaText, String value) throws IOException {
    if (!schemas.contains(schemaText)) {
      schemas.add(schemaText);
    }
    Schema schema = new Schema.Parser().parse(schemaText);
    Object datum =
        new GenericDatumReader<>(schema)
            .read(null, DecoderFactory.get().jsonDecoder(schema, value));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(ByteBuffer.allocate(5).putInt(1, schemas.indexOf(schemaText)).array());
    new GenericDatumWriter<>(schema)
        .write(datum, EncoderFactory.get().directBinaryEncoder(bytes, null));
    return bytes.toByteArray();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    String last = exchange.getRequestURI().getPath().replaceAll(".*/", "");
    if (down || !authorization.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
      answer(exchange, down ? 503 : 401, Map.of());
    } else if (last.equals("types")) {
      answer(exchange, 200, List.of("AVRO"));
    } else if (Integer.parseInt(last) < schemas.size()) {
      answer(exchange, 200, Map.of("schema", schemas.get(Integer.parseInt(last))));
    } else {
      answer(exchange, 404, Map.of("error_code", 40403));
    }
  }

  private static void answer(HttpExchange exchange, int status, Object body) throws IOException {
    try (exchange) {
      byte[] json = JsonMapper.shared().writeValueAsBytes(body);
      exchange.sendResponseHeaders(status, json.length);
      exchange.getResponseBody().write(json);
    }
  }
}
