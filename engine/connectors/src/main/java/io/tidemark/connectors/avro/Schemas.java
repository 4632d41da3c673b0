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

/**
 * The schemas that one reader has met. A record names its own in a header: a zero, and an id of
 * four bytes. Records wait until the registry has given their schema. They wait also while it
 * denies having one, since it says the same to a login that has lost its rights.
 */
public final class Schemas {
  public static final int HEADER_BYTES = 1 + Integer.BYTES;

  private static final int MAX_SCHEMAS = 1000;
  private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A registry's replica may hear of a schema after the first record with it has arrived. */
  private static final int DENIALS_BELIEVED = 4;

  private static final long DENIAL_LIFE_NANOS = Duration.ofMinutes(1).toNanos();

  /** A partition that has moved to another reader does not ask again. */
  private static final long OBSTACLE_LIFE_NANOS = Duration.ofSeconds(5).toNanos();

  private final SchemaRegistry registry;
  private final Clock clock;
  private final LinkedHashMap<Integer, Entry> byId = new LinkedHashMap<>(16, 0.75f, true);

  /** The last schema that a record waited for in vain, and when. */
  private @Nullable Entry obstacle;

  private long obstacleNanos;

  public Schemas(SchemaRegistry registry, Clock clock) {
    this.registry = registry;
    this.clock = clock;
  }

  /** Returns whether {@link #of} has an answer for these bytes, and otherwise sees to one. */
  public boolean isSettled(byte[] bytes, int start, int length) {
    return !hasHeader(bytes, start, length) || entry(bytes, start).isSettled();
  }

  /** Returns why some record waits, if the registry has failed to give its schema. */
  public Optional<String> obstacle() {
    return obstacle != null && clock.nanos() - obstacleNanos < OBSTACLE_LIFE_NANOS
        ? Optional.ofNullable(obstacle.trouble)
        : Optional.empty();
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

    /** Why its records are rejected. */
    private @Nullable String problem;

    /** Why its records wait. */
    private @Nullable String trouble;

    private @Nullable CompletableFuture<SchemaRegistry.Texts> answer;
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
        trouble = null;
        if (answer.state() == Future.State.SUCCESS) {
          parse(answer.resultNow());
        } else {
          fail(answer.exceptionNow());
        }
        answer = null;
        askAtNanos = clock.nanos() + (problem == null ? RETRY_NANOS : DENIAL_LIFE_NANOS);
      }
      if (trouble != null) {
        obstacle = this;
        obstacleNanos = clock.nanos();
      }
      return schema != null || problem != null;
    }

    private void fail(Throwable failure) {
      if (!(failure instanceof SchemaRegistry.NotFound)) {
        trouble = "it waits for schema %d, and %s".formatted(id, registry.trouble(failure));
      } else if (!registry.rejectsUnknown()) {
        trouble =
            ("it waits for schema %d, which the registry lacks or hides from this login (error 40403); "
                    + "the option unknown_schema = 'reject' rejects such events instead")
                .formatted(id);
      } else if (++denials >= DENIALS_BELIEVED) {
        problem = "is not in the registry";
      }
    }

    private void parse(SchemaRegistry.Texts texts) {
      if (!texts.format().equals("AVRO")) {
        problem = "is not an Avro schema, but of the type " + texts.format();
        return;
      }
      Schema.Parser parser =
          new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
      try {
        schema = texts.inOrder().stream().map(parser::parse).toList().getLast();
      } catch (RuntimeException e) {
        problem = "is not an Avro schema: " + e.getMessage();
      }
    }
  }
}
