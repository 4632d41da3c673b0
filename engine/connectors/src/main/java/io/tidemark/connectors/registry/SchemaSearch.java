package io.tidemark.connectors.registry;

import static io.tidemark.connectors.registry.SchemaRegistry.isRefusal;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.connectors.registry.Framed.SchemaId;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The calls to a registry that find one schema. They block, so they have a virtual thread. */
final class SchemaSearch {
  private static final int SCHEMA_NOT_FOUND = 40403;

  /** A schema's text, after those of all the schemas that it refers to. */
  record Texts(String format, List<String> inOrder, String subject) {}

  /** The registry says that it has no such schema, as it also does if the login may not see it. */
  static final class NotFound extends RuntimeException {
    NotFound() {
      super("it has no such schema, or this login may not read it", null, false, false);
    }
  }

  private final SchemaRegistry registry;
  private final SchemaId id;
  private final String subject;

  SchemaSearch(SchemaRegistry registry, String topic, SchemaId id) {
    this.registry = registry;
    this.id = id;
    subject = topic + (id.ofKey() ? "-key" : "-value");
  }

  /** With {@code checksContexts}, fails if nothing tells which of several schemas has the id. */
  Texts run(String wanted, boolean checksContexts) {
    JsonNode entry = id.guid() == null ? byNumber(checksContexts) : byGuid();
    String format = formatOf(entry);
    if (!format.equalsIgnoreCase(wanted)) {
      return new Texts(format, List.of(), subject);
    }
    String owner = entry.path("subject").stringValue(subject);
    if (id.guid() != null && !entry.path("references").isEmpty()) {
      JsonNode ids = registry.bodyUnlessRefused("/schemas/guids/" + id + "/ids");
      owner = prefixOf(ids.path(0).path("context").stringValue(".")) + subject;
    }
    return new Texts(format, SchemaReferences.ofRecord(registry, entry, contextOf(owner)), owner);
  }

  static String formatOf(JsonNode entry) {
    return entry.path("schemaType").asString("AVRO");
  }

  private JsonNode byGuid() {
    HttpResponse<String> answer = get("/schemas/guids/" + id);
    if (answer.statusCode() == HTTP_NOT_FOUND) {
      // A registry from before GUIDs lacks the whole path. So does a wrong URL, which fails here.
      var _ = registry.probe().join();
      throw new NotFound();
    }
    return entry(answer);
  }

  /** The topic's subject lets the registry find the context. Other naming strategies have none. */
  private JsonNode byNumber(boolean checksContexts) {
    HttpResponse<String> answer = getUnder(subject);
    JsonNode entry = found(isRefusal(answer) ? get("/schemas/ids/" + id) : answer);
    // Confluent's registry falls back on the default context by itself, and names another subject.
    String owner = entry.path("subject").stringValue(subject);
    if (checksContexts && (isRefusal(answer) || !owner.equals(contextOf(owner) + subject))) {
      checkOtherContexts(entry);
    }
    return entry;
  }

  private void checkOtherContexts(JsonNode entry) {
    for (JsonNode context : registry.bodyUnlessRefused("/contexts")) {
      String prefix = prefixOf(context.stringValue("."));
      if (prefix.isEmpty()) {
        continue;
      }
      HttpResponse<String> other = getUnder(prefix);
      if (!isRefusal(other) && !entry(other).path("schema").equals(entry.path("schema"))) {
        throw new IllegalStateException(
            ("the subject %s lacks the id, which means another schema in the context %s: end the"
                    + " option registry with /contexts/%2$s, or with /contexts/. for the default")
                .formatted(subject, context.asString()));
      }
    }
  }

  /** Returns what a subject in a context starts with, which is nothing in the default one. */
  static String prefixOf(String context) {
    return context.length() > 1 && context.startsWith(".") ? ":" + context + ":" : "";
  }

  /** Returns that prefix of a subject. */
  static String contextOf(String subject) {
    return subject.startsWith(":.") ? subject.substring(0, subject.indexOf(':', 1) + 1) : "";
  }

  static String versionsOf(String subject) {
    return "/subjects/" + encoded(subject) + "/versions/";
  }

  private static String encoded(String subject) {
    return URLEncoder.encode(subject, UTF_8).replace("+", "%20");
  }

  private HttpResponse<String> getUnder(String subject) {
    return get("/schemas/ids/" + id + "?subject=" + encoded(subject));
  }

  private HttpResponse<String> get(String path) {
    return registry.get(path).join();
  }

  private static JsonNode found(HttpResponse<String> answer) {
    if (answer.statusCode() == HTTP_NOT_FOUND
        && SchemaRegistry.body(answer).path("error_code").asInt(0) == SCHEMA_NOT_FOUND) {
      throw new NotFound();
    }
    return entry(answer);
  }

  static JsonNode entry(HttpResponse<String> answer) {
    JsonNode entry = SchemaRegistry.body(SchemaRegistry.succeeded(answer));
    if (!entry.path("schema").isString()) {
      throw new IllegalStateException("its answer holds no schema");
    }
    return entry;
  }
}
