package io.tidemark.systemtests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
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
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A schema registry that has ids, and subjects' versions. */
public final class FakeRegistry implements AutoCloseable {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final HttpServer server;
  private final @Nullable String authorization;
  private final List<String> schemas = new CopyOnWriteArrayList<>();
  private final Map<String, CopyOnWriteArrayList<String>> versions = new ConcurrentHashMap<>();
  volatile boolean down;
  private volatile int forgotten;

  /** Starts a registry with no TLS and no password. */
  public FakeRegistry() throws IOException {
    authorization = null;
    server = HttpServer.create(ANY_PORT, 0, "/", this::serve);
    server.start();
  }

  FakeRegistry(SSLContext tls, String login) throws IOException {
    authorization = "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8));
    HttpsServer secured = HttpsServer.create(ANY_PORT, 0, "/", this::serve);
    secured.setHttpsConfigurator(new HttpsConfigurator(tls));
    server = secured;
    server.start();
  }

  public String url() {
    String scheme = server instanceof HttpsServer ? "https" : "http";
    return scheme + "://localhost:" + server.getAddress().getPort();
  }

  /** Returns the id of a schema, which is registered if it is new. */
  public synchronized int register(String schemaText) {
    if (!schemas.contains(schemaText)) {
      schemas.add(schemaText);
    }
    return schemas.indexOf(schemaText);
  }

  /** Has it deny all schemas so far. Their ids are not given again. */
  void forgetAll() {
    forgotten = schemas.size();
    versions.clear();
  }

  /** Gives a schema's id to another, as a registry does that has lost its data. */
  void reuseId(String formerText, String schemaText) {
    schemas.set(schemas.indexOf(formerText), schemaText);
    versions.clear();
  }

  /** Makes a schema the latest version of a subject, unless it is one of its versions. */
  public void addVersion(String subject, String schemaText) {
    versions
        .computeIfAbsent(
            "/subjects/" + subject + "/versions",
            _ -> new CopyOnWriteArrayList<>(List.of(schemaText)))
        .addIfAbsent(schemaText);
  }

  /**
   * Registers the schema, and has Avro's own writer encode a value that is given in Avro's JSON.
   */
  byte[] encode(String schemaText, String value) throws IOException {
    Schema schema = new Schema.Parser().parse(schemaText);
    Object datum =
        new GenericDatumReader<>(schema)
            .read(null, DecoderFactory.get().jsonDecoder(schema, value));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(ByteBuffer.allocate(5).putInt(1, register(schemaText)).array());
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
    List<String> ofSubject =
        versions.get(exchange.getRequestURI().getPath().replaceFirst("/versions/.*", "/versions"));
    if (down
        || !Objects.equals(authorization, exchange.getRequestHeaders().getFirst("Authorization"))) {
      answer(exchange, down ? 503 : 401, Map.of());
    } else if (exchange.getRequestMethod().equals("POST")) {
      String schema =
          JsonMapper.shared().readTree(exchange.getRequestBody()).get("schema").asString();
      answer(exchange, 200, Map.of("id", register(schema)));
    } else if (last.equals("types")) {
      answer(exchange, 200, List.of("AVRO"));
    } else if (ofSubject != null) {
      answer(
          exchange,
          200,
          switch (last) {
            case "versions" -> IntStream.rangeClosed(1, ofSubject.size()).toArray();
            case "latest" -> entryOf(ofSubject.getLast());
            default -> entryOf(ofSubject.get(Integer.parseInt(last) - 1));
          });
    } else if (last.matches("\\d+")
        && Integer.parseInt(last) >= forgotten
        && Integer.parseInt(last) < schemas.size()) {
      answer(exchange, 200, entryOf(schemas.get(Integer.parseInt(last))));
    } else {
      answer(exchange, 404, Map.of("error_code", 40403));
    }
  }

  private static Map<String, String> entryOf(String schema) {
    return schema.startsWith("syntax")
        ? Map.of("schema", schema, "schemaType", "PROTOBUF")
        : Map.of("schema", schema);
  }

  private static void answer(HttpExchange exchange, int status, Object body) throws IOException {
    try (exchange) {
      byte[] json = JsonMapper.shared().writeValueAsBytes(body);
      exchange.sendResponseHeaders(status, json.length);
      exchange.getResponseBody().write(json);
    }
  }
}
