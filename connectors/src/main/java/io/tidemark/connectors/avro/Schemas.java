package io.tidemark.connectors.avro;

import io.tidemark.runtime.Clock;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The schemas that one reader has met. A record names its own in a header: a zero, and an id of
 * four bytes. Only the registry's own word makes a record unreadable. While it is silent, records
 * wait.
 */
public final class Schemas {
  public static final int HEADER_BYTES = 1 + Integer.BYTES;

  private static final int MAX_SCHEMAS = 1000;
  private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A registry's replica may hear of a schema after the first record with it has arrived. */
  private static final int DENIALS_BELIEVED = 4;

  private static final long DENIAL_LIFE_NANOS = Duration.ofMinutes(1).toNanos();

  private final Registry registry;
  private final Clock clock;
  private final LinkedHashMap<Integer, Entry> byId = new LinkedHashMap<>(16, 0.75f, true);

  public Schemas(Registry registry, Clock clock) {
    this.registry = registry;
    this.clock = clock;
  }

  /** Returns whether {@link #of} has an answer for these bytes, and otherwise sees to one. */
  public boolean isSettled(byte[] bytes, int start, int length) {
    return !hasHeader(bytes, start, length) || entry(bytes, start).isSettled();
  }

  /** Returns the schema of bytes that are settled. */
  public Schema of(byte[] bytes, int start, int length) throws UnreadableAvro {
    if (!hasHeader(bytes, start, length)) {
      throw new UnreadableAvro(
          "it does not start with a zero and a schema's id, as Avro from a registry does");
    }
    Entry entry = entry(bytes, start);
    if (entry.schema == null) {
      throw new UnreadableAvro("schema %d %s".formatted(entry.id, entry.problem));
    }
    return entry.schema;
  }

  private static boolean hasHeader(byte[] bytes, int start, int length) {
    return length >= HEADER_BYTES && bytes[start] == 0;
  }

  private Entry entry(byte[] bytes, int start) {
    Entry entry = byId.computeIfAbsent(ByteBuffer.wrap(bytes).getInt(start + 1), Entry::new);
    if (byId.size() > MAX_SCHEMAS) {
      byId.pollFirstEntry();
    }
    return entry;
  }

  private final class Entry {
    private final int id;
    private @Nullable Schema schema;
    private @Nullable String problem;
    private @Nullable CompletableFuture<Optional<JsonNode>> answer;
    private long askAtNanos = clock.nanos();
    private int denials;

    Entry(int id) {
      this.id = id;
    }

    boolean isSettled() {
      if (schema != null) {
        return true;
      }
      if (answer == null && clock.nanos() - askAtNanos >= 0) {
        problem = null;
        answer = registry.schema(id);
      } else if (answer != null && answer.isDone()) {
        if (answer.state() == Future.State.SUCCESS) {
          answer.resultNow().ifPresentOrElse(this::parse, this::deny);
        }
        answer = null;
        askAtNanos = clock.nanos() + (problem == null ? RETRY_NANOS : DENIAL_LIFE_NANOS);
      }
      return schema != null || problem != null;
    }

    private void deny() {
      if (++denials >= DENIALS_BELIEVED) {
        problem = "is not in the registry";
      }
    }

    private void parse(JsonNode found) {
      try {
        schema =
            new Schema.Parser(NameValidator.NO_VALIDATION)
                .setValidateDefaults(false)
                .parse(found.path("schema").asString(""));
      } catch (RuntimeException e) {
        problem = "is not an Avro schema: " + e.getMessage();
      }
    }
  }
}
