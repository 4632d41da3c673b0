package io.tidemark.connectors.registry;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CLIENT_TIMEOUT;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;

import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.WebService;
import io.tidemark.connectors.registry.RegistryQueue.Kind;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** A schema registry with Confluent's interface. The calls that return a future never block. */
public final class SchemaRegistry {
  private static final String DEFAULT_CONTEXT = "/contexts/\\.$";

  private static final int HTTP_UNPROCESSABLE = 422;

  private final String topic;
  private final boolean checksContexts;
  private final String url;
  private final boolean rejectsUnknown;
  private final WebService service;
  private final List<String> login;
  private volatile @Nullable KeptSchemas kept;

  /** With {@code rejectsAmbiguous}, an id that may mean several schemas is not guessed at. */
  public SchemaRegistry(SourceOptions options, boolean rejectsAmbiguous) {
    Optional<String> user =
        options
            .optionalText("registry_username")
            .map(name -> name + ":" + options.text("registry_password"));
    service =
        new WebService(
            options, "registry", "registry_ca", user, "registry_username and registry_password");
    String given = service.url().replaceAll("/+$", "");
    url = given.replaceFirst(DEFAULT_CONTEXT, "");
    login = List.of(user.orElse(""), options.optionalText("registry_ca").orElse(""));
    topic = options.text("topic");
    checksContexts = rejectsAmbiguous && !given.contains("/contexts/");
    // Rejecting keeps one stray record from blocking its partition; no other gain was measured. It
    // is off because a
    // wrong registry would then lose every event. Turn it on once the schema is known to be gone.
    // See journal/avro.md.
    rejectsUnknown = options.choice("unknown_schema", "wait", "reject").equals("reject");
  }

  /** Returns whether {@link SchemaSearch.NotFound} is to be believed in the end. */
  boolean rejectsUnknown() {
    return rejectsUnknown;
  }

  /** Blocks. It follows the references only of a schema of the given format. */
  SchemaSearch.Texts schema(Framed.SchemaId id, String format) {
    KeptSchemas copies = kept;
    SchemaSearch.Texts copy = copies == null ? null : copies.find(id);
    SchemaSearch.Texts given;
    try {
      given = new SchemaSearch(this, topic, id).run(format, checksContexts);
    } catch (SchemaSearch.NotFound | CompletionException | IllegalStateException e) {
      if (copy == null) {
        throw e;
      }
      return copy;
    }
    if (copy == null || KeptSchemas.areAlike(copy.inOrder(), given.inOrder())) {
      return given;
    } else if (!mayBeOfTopic(given, copy.subject(), format)) {
      return copy;
    }
    throw new IllegalStateException(
        "it gives another schema for that id than the archive has kept, and events may be of either; give the registry its former ids back, or set the option registry to one that has them");
  }

  /** Ids are handed out across subjects, so one that is used again is mostly another topic's. */
  private boolean mayBeOfTopic(SchemaSearch.Texts schema, String subject, String format) {
    List<List<String>> versions = new SubjectVersions(this, subject, format).given().texts();
    return schema.format().equalsIgnoreCase(format)
        && (versions.isEmpty()
            || versions.stream().anyMatch(each -> KeptSchemas.areAlike(each, schema.inOrder())));
  }

  /** From now on, goes by a shelf too, for the schemas that the registry has lost or replaced. */
  public void fallBackOn(SchemaShelf copies) {
    kept = kept == null ? new KeptSchemas(copies) : kept;
  }

  @Nullable KeptSchemas kept() {
    return kept;
  }

  /** Fails if the registry cannot be asked. */
  public CompletableFuture<?> probe() {
    return probe(Kind.LOOK_UP);
  }

  CompletableFuture<?> probe(Kind kind) {
    return ask(kind, "/schemas/types", "").thenApply(SchemaRegistry::succeeded);
  }

  /** Returns whether questions wait their turn, since the registry has lately refused too many. */
  boolean isSlowed() {
    return RegistryQueue.of(URI.create(url), false).isSlowed();
  }

  public String trouble(Throwable failure) {
    Throwable cause = failure.getCause() == null ? failure : failure.getCause();
    return "cannot ask the registry at %s: %s"
        .formatted(
            url,
            cause.getMessage() == null ? cause.getClass().getSimpleName() : cause.getMessage());
  }

  /** Returns the id of a schema under a subject, which gets it if need be. */
  public int register(String subject, Schema schema) {
    String body = JsonMapper.shared().writeValueAsString(Map.of("schema", schema.toString()));
    try {
      HttpResponse<String> response =
          ask(Kind.WRITE, "/subjects/" + subject + "/versions", body).join();
      if (response.statusCode() == HTTP_CONFLICT) {
        throw new SinkFailure(
            SinkFailure.Kind.LASTING,
            "the registry finds the schema incompatible with those of subject "
                + subject
                + reasonIn(response));
      } else if (response.statusCode() == HTTP_UNPROCESSABLE) {
        throw new SinkFailure(
            SinkFailure.Kind.LASTING,
            "the registry refuses the schema for subject " + subject + reasonIn(response));
      }
      return body(succeeded(response)).required("id").intValue();
    } catch (CompletionException | IllegalStateException | JacksonException e) {
      throw new SinkFailure(SinkFailure.Kind.PASSING, trouble(e));
    }
  }

  CompletableFuture<HttpResponse<String>> get(String path) {
    return ask(Kind.LOOK_UP, path, "");
  }

  private CompletableFuture<HttpResponse<String>> ask(Kind kind, String path, String body) {
    URI uri = URI.create(url + path);
    HttpRequest.Builder request = HttpRequest.newBuilder(uri);
    if (kind == Kind.WRITE) {
      request
          .header("Content-Type", "application/vnd.schemaregistry.v1+json")
          .POST(HttpRequest.BodyPublishers.ofString(body));
    }
    return RegistryQueue.of(uri, kind == Kind.WRITE)
        .ask(
            new RegistryQueue.Question(kind, uri, body, login),
            () -> service.send(request.copy()).join());
  }

  /**
   * Returns an answer, or a missing node if the registry says that it has no such thing. Fails if
   * it is silent, or forbids the call.
   */
  JsonNode bodyIfItExists(String path) {
    return bodyIfItExists(Kind.LOOK_UP, path);
  }

  JsonNode bodyIfItExists(Kind kind, String path) {
    HttpResponse<String> answer = ask(kind, path, "").join();
    return isRefusal(answer)
            && answer.statusCode() != HTTP_UNAUTHORIZED
            && answer.statusCode() != HTTP_FORBIDDEN
        ? MissingNode.getInstance()
        : body(succeeded(answer));
  }

  JsonNode bodyUnlessRefused(String path) {
    HttpResponse<String> answer = get(path).join();
    return isRefusal(answer)
        ? MissingNode.getInstance()
        : SchemaRegistry.body(SchemaRegistry.succeeded(answer));
  }

  /**
   * Returns whether the registry lacks or forbids what was asked, as opposed to being in trouble.
   */
  static boolean isRefusal(HttpResponse<String> answer) {
    return answer.statusCode() >= HTTP_BAD_REQUEST && answer.statusCode() < HTTP_CLIENT_TIMEOUT;
  }

  static HttpResponse<String> succeeded(HttpResponse<String> response) {
    if (response.statusCode() != HTTP_OK) {
      throw new IllegalStateException(
          "it answers %s with status %d%s"
              .formatted(response.uri().getRawPath(), response.statusCode(), reasonIn(response)));
    }
    return response;
  }

  /** Returns a colon and the start of the registry's own words for a failure, if it has any. */
  private static String reasonIn(HttpResponse<String> response) {
    try {
      return body(response)
          .path("message")
          .stringValueOpt()
          .map(words -> ": %.500s".formatted(words.replaceAll("\\p{Cntrl}", " ")))
          .orElse("");
    } catch (IllegalStateException _) {
      return "";
    }
  }

  static JsonNode body(HttpResponse<String> response) {
    try {
      return JsonMapper.shared().readTree(response.body());
    } catch (JacksonException _) {
      throw new IllegalStateException(
          "its answer with status " + response.statusCode() + " is not JSON");
    }
  }

  /**
   * Returns what subjects start with in each context, beginning with the default one. It blocks.
   */
  Set<String> contextPrefixes() {
    Set<String> prefixes = new TreeSet<>(Set.of(""));
    for (JsonNode context : bodyUnlessRefused("/contexts")) {
      prefixes.add(SchemaSearch.prefixOf(context.stringValue(".")));
    }
    return prefixes;
  }
}
