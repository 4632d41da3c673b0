package io.tidemark.connectors.registry;

import io.tidemark.connectors.registry.Framed.SchemaId;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one reader has asked the registry, for the decoders of all lanes. Records wait until the
 * registry has given their schema. They wait also while it denies having one, since it says the
 * same to a login that has lost its rights. Safe from any thread.
 */
public final class SchemaLookups<S> {
  public static final int MAX_SCHEMAS = 1000;
  private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A registry's replica may hear of a schema after the first record with it has arrived. */
  private static final int DENIALS_BELIEVED = 4;

  private static final long DENIAL_LIFE_NANOS = Duration.ofMinutes(1).toNanos();

  /** A partition that has moved to another reader does not ask again. */
  private static final long OBSTACLE_LIFE_NANOS = Duration.ofSeconds(5).toNanos();

  private final SchemaRegistry registry;
  private final Clock clock;
  final SchemaLanguage<S> language;
  private final LinkedHashMap<SchemaId, Entry> byId = new LinkedHashMap<>(16, 0.75f, true);

  /** The last schema that a record waited for in vain, and when. */
  private @Nullable Entry obstacle;

  private long obstacleNanos;

  public SchemaLookups(SchemaRegistry registry, Clock clock, SchemaLanguage<S> language) {
    this.language = language;
    this.registry = registry;
    this.clock = clock;
  }

  /** Gives a schema, or why its records are rejected. Returns false if they have to wait. */
  synchronized boolean settle(SchemaId id, Consumer<S> found, Consumer<String> refused) {
    Entry entry = byId.computeIfAbsent(id, Entry::new);
    if (byId.size() > MAX_SCHEMAS) {
      byId.pollFirstEntry();
    }
    boolean settled = entry.isSettled();
    if (entry.schema != null) {
      found.accept(entry.schema);
    } else if (entry.problem != null) {
      refused.accept(entry.problem);
    }
    return settled;
  }

  synchronized Optional<String> obstacle() {
    return obstacle != null && clock.nanos() - obstacleNanos < OBSTACLE_LIFE_NANOS
        ? Optional.ofNullable(obstacle.trouble)
        : Optional.empty();
  }

  /** A schema, or why its records are rejected. */
  private record Answer<S>(@Nullable S schema, @Nullable String problem) {}

  /** Blocks, so it has a virtual thread. */
  private Answer<S> fetch(SchemaId id) {
    String name = language.name();
    SchemaSearch.Texts texts = registry.schema(id, name);
    String isNot = "is not %s %s schema".formatted(name.matches("[AEIOU].*") ? "an" : "a", name);
    if (!texts.format().equalsIgnoreCase(name)) {
      return new Answer<>(null, isNot + ", but of the type " + texts.format());
    }
    Supplier<S> parser = language.parserOf(texts.inOrder(), texts.subject(), id.ofKey());
    try {
      return new Answer<>(parser.get(), null);
    } catch (RuntimeException e) {
      return new Answer<>(null, isNot + ": " + e.getMessage());
    } catch (StackOverflowError _) {
      return new Answer<>(null, "is nested too deeply");
    }
  }

  private final class Entry {
    private final SchemaId id;
    private @Nullable S schema;

    /** Why its records are rejected. */
    private @Nullable String problem;

    /** Why its records wait. */
    private @Nullable String trouble;

    private @Nullable CompletableFuture<Answer<S>> answer;
    private long askAtNanos = clock.nanos();
    private int denials;

    Entry(SchemaId id) {
      this.id = id;
    }

    boolean isSettled() {
      if (schema != null) {
        return true;
      }
      if (answer == null && clock.nanos() - askAtNanos >= 0) {
        problem = null;
        answer = CompletableFuture.supplyAsync(() -> fetch(id), Thread::startVirtualThread);
      } else if (answer != null && answer.isDone()) {
        trouble = null;
        if (answer.state() == Future.State.SUCCESS) {
          schema = answer.resultNow().schema();
          problem = answer.resultNow().problem();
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
      if (!(failure instanceof SchemaSearch.NotFound)) {
        trouble = "it waits for schema %s, and %s".formatted(id, registry.trouble(failure));
      } else if (!registry.rejectsUnknown()) {
        trouble =
            ("it waits for schema %s, which the registry lacks or hides from this login (error 40403); "
                    + "the option unknown_schema = 'reject' rejects such events instead")
                .formatted(id);
      } else if (++denials >= DENIALS_BELIEVED) {
        problem = "is not in the registry";
      }
    }
  }
}
