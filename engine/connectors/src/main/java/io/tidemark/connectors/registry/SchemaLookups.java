package io.tidemark.connectors.registry;

import io.tidemark.connectors.decoding.ReadFields;
import io.tidemark.connectors.registry.ColumnAliases.Alias;
import io.tidemark.connectors.registry.Framed.SchemaId;
import io.tidemark.plan.source.UnfilledColumn;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one reader has asked the registry, for the decoders of all lanes. Records wait until the
 * registry has given their schema. They wait also while it denies having one, since it says the
 * same to a login that has lost its rights. A schema is parsed again whenever its subject has
 * changed, since a later version may rename its fields. Safe from any thread.
 */
public final class SchemaLookups<S> {
  public static final int MAX_SCHEMAS = 1000;
  private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A registry's replica may hear of a schema after the first record with it has arrived. */
  private static final int DENIALS_BELIEVED = 4;

  private static final long DENIAL_LIFE_NANOS = Duration.ofMinutes(1).toNanos();

  /** A partition that has moved to another reader does not ask again. */
  private static final long OBSTACLE_LIFE_NANOS = Duration.ofSeconds(5).toNanos();

  private final Map<String, SubjectWatch<S>> subjects = new ConcurrentHashMap<>();
  private final LateRenames renames;
  private final UnfilledNotes unfilled;
  private final LostFields<S> lost;
  private final SchemaRegistry registry;
  private final Clock clock;
  final SchemaLanguage<S> language;
  private final LinkedHashMap<SchemaId, Entry> byId = new LinkedHashMap<>(16, 0.75f, true);

  /** The last schema that a record waited for in vain, and when. */
  private @Nullable Entry obstacle;

  private long obstacleNanos;

  public SchemaLookups(
      SchemaRegistry registry,
      Clock clock,
      SchemaLanguage<S> language,
      LateRenames renames,
      UnfilledNotes unfilled,
      ReadFields read) {
    lost = new LostFields<>(language, renames, read);
    this.renames = renames;
    this.unfilled = unfilled;
    this.language = language;
    this.registry = registry;
    this.clock = clock;
  }

  /** Gives a schema, or why its records are rejected. Returns false if they have to wait. */
  synchronized boolean settle(SchemaId id, Consumer<Lease<S>> found, Consumer<String> refused) {
    Entry entry = byId.computeIfAbsent(id, Entry::new);
    if (byId.size() > MAX_SCHEMAS) {
      byId.pollFirstEntry();
    }
    boolean settled = entry.isSettled();
    if (settled && entry.lease != null) {
      found.accept(entry.lease);
    } else if (entry.problem != null) {
      refused.accept(entry.problem);
    }
    return settled;
  }

  /** Notes the columns for which a value of one of a schema's types had no field of their name. */
  void noteRead(SchemaId id, Lease<S> lease, String row) {
    List<UnfilledColumn> columns =
        lease.unfilledByRow.computeIfAbsent(row, _ -> unfilledIn(id, lease, row));
    if (!columns.isEmpty()) {
      unfilled.add(columns);
    }
  }

  private List<UnfilledColumn> unfilledIn(SchemaId id, Lease<S> lease, String row) {
    List<FieldHistory> fields = language.rowsOf(lease.schema, true).get(row);
    if (fields == null) {
      return List.of();
    }
    List<String> empty = renames.unfilledBy(fields).filter(unfilled.wanted::contains).toList();
    if (!empty.isEmpty()) {
      lease.leftUnfilled.set(true);
    }
    return Stream.concat(
            empty.stream().map(new EventType(id.toString(), row)::without),
            renames.fillersIn(fields).entrySet().stream()
                .filter(each -> unfilled.wanted.contains(each.getKey()))
                .map(each ->
                    new EventType(id.toString(), row, each.getValue()).without(each.getKey())))
        .toList();
  }

  synchronized Optional<String> obstacle() {
    return obstacle != null && clock.nanos() - obstacleNanos < OBSTACLE_LIFE_NANOS
        ? Optional.ofNullable(obstacle.trouble)
        : Optional.empty();
  }

  /** Returns whether records may go on using a schema without a call of {@link #settle}. */
  boolean holds(Lease<S> lease) {
    // The next answer has half of the time to come, so that steady reading never waits.
    return lease.isCurrent()
        && clock.nanos() - lease.heard.nanos()
            < (lease.openColumns.isEmpty()
                    && lease.heard.trouble() == null
                    && !lease.leftUnfilled.get()
                ? DENIAL_LIFE_NANOS
                : RETRY_NANOS / 2);
  }

  /**
   * A schema, with the names that its fields had when its subject was last heard of.
   *
   * @param openColumns those that only a rename which is not known could fill. The schema's records
   *     then need a recent answer. Others go on while the registry is down.
   * @param unjudged the columns that may have lost something, while the registry has failed to list
   *     the subject ever since the schema came. Its records wait.
   * @param lossByRow why a reader must stop before a value of some of its types
   * @param unfilledByRow for each type of which a value has been read
   * @param leftUnfilled whether any of those lacks a column, which a new alias could fill
   */
  record Lease<S>(
      S schema,
      SchemaSearch.Texts texts,
      SubjectWatch<S> watch,
      SubjectWatch.Heard<S> heard,
      List<String> openColumns,
      List<String> unjudged,
      Map<String, String> lossByRow,
      Map<String, List<UnfilledColumn>> unfilledByRow,
      AtomicBoolean leftUnfilled) {
    Lease<S> confirmedBy(SubjectWatch.Heard<S> later) {
      return new Lease<>(
          schema,
          texts,
          watch,
          later,
          openColumns,
          later.trouble() == null ? List.of() : unjudged,
          lossByRow,
          unfilledByRow,
          leftUnfilled);
    }

    boolean isCurrent() {
      return watch.edition() == heard.edition();
    }
  }

  /** A schema, or why its records are rejected. */
  private record Answer<S>(@Nullable Lease<S> lease, @Nullable String problem) {}

  /** Blocks, so it has a virtual thread. */
  private Answer<S> fetch(SchemaId id, @Nullable Lease<S> old) {
    String name = language.name();
    SchemaSearch.Texts texts = old == null ? registry.schema(id, name) : old.texts;
    String isNot = "is not %s %s schema".formatted(name.matches("[AEIOU].*") ? "an" : "a", name);
    if (!texts.format().equalsIgnoreCase(name)) {
      return new Answer<>(null, isNot + ", but of the type " + texts.format());
    }
    SubjectWatch<S> watch =
        subjects.computeIfAbsent(
            id.ofKey() + texts.subject(),
            _ -> new SubjectWatch<>(registry, clock, language, texts.subject(), id.ofKey()));
    SubjectWatch.Heard<S> heard = watch.since(clock.nanos() - (old == null ? 0 : RETRY_NANOS / 2));
    if (old != null && old.heard.edition() == heard.edition()) {
      return new Answer<>(old.confirmedBy(heard), null);
    }
    try {
      S schema = heard.subject().parse(texts.inOrder());
      List<String> open = renames.openColumns(heard.subject().namesBeside(schema), id.ofKey());
      return new Answer<>(
          new Lease<>(
              schema,
              texts,
              watch,
              heard,
              open,
              id.ofKey() || heard.trouble() == null || heard.lists(texts.inOrder())
                  ? List.of()
                  : lost.inQuestion(schema),
              id.ofKey() ? Map.of() : lost.in(schema, texts.inOrder(), heard),
              new ConcurrentHashMap<>(),
              new AtomicBoolean()),
          null);
    } catch (RuntimeException e) {
      return new Answer<>(null, isNot + ": " + e.getMessage());
    } catch (StackOverflowError _) {
      return new Answer<>(null, "is nested too deeply");
    }
  }

  private final class Entry {
    private final SchemaId id;
    private @Nullable Lease<S> lease;

    /** Why its records are rejected. */
    private @Nullable String problem;

    /** Why its records wait. */
    private @Nullable String trouble;

    private @Nullable CompletableFuture<Answer<S>> answer;
    private long askAtNanos = clock.nanos();
    private int denials;

    /**
     * Whether a record has waited for the answer, which is then recent however late it is taken.
     */
    private boolean isAwaited;

    private long recentUntilNanos;
    private long askedNanos;

    Entry(SchemaId id) {
      this.id = id;
    }

    boolean isSettled() {
      if (answer != null && answer.isDone()) {
        take(answer);
        answer = null;
      }
      if (answer == null && (lease == null ? clock.nanos() - askAtNanos >= 0 : !holds(lease))) {
        problem = null;
        Lease<S> old = lease;
        askedNanos = clock.nanos();
        isAwaited = old == null || clock.nanos() - recentUntilNanos >= 0;
        answer = CompletableFuture.supplyAsync(() -> fetch(id, old), Thread::startVirtualThread);
      }
      if (trouble == null && waitsLongForItsTurn()) {
        trouble =
            "it waits to ask for schema %s, since the registry limits its requests (status 429)"
                .formatted(id);
      }
      if (trouble != null) {
        obstacle = this;
        obstacleNanos = clock.nanos();
        return false;
      }
      return lease == null
          ? problem != null
          : lease.isCurrent()
              && (clock.nanos() - recentUntilNanos < 0 || !needsRecentAnswer(lease));
    }

    private boolean waitsLongForItsTurn() {
      return answer != null
          && clock.nanos() - askedNanos > OBSTACLE_LIFE_NANOS
          && (lease == null || needsRecentAnswer(lease))
          && registry.isSlowed();
    }

    /** For a column that only some versions lack, a registry that fails is not waited for. */
    private boolean needsRecentAnswer(Lease<S> held) {
      return !held.openColumns.isEmpty()
          || (held.leftUnfilled.get()
              && held.heard.trouble() == null
              && (clock.nanos() - askedNanos < RETRY_NANOS / 2 || registry.isSlowed()));
    }

    private void take(Future<Answer<S>> done) {
      trouble = null;
      if (done.state() == Future.State.SUCCESS) {
        lease = done.resultNow().lease();
        problem = done.resultNow().problem();
      } else {
        fail(done.exceptionNow());
      }
      if (lease != null && !lease.openColumns.isEmpty() && lease.heard.trouble() != null) {
        trouble = waitFor(lease.openColumns.getFirst(), lease.heard.trouble());
      } else if (lease != null && !lease.unjudged.isEmpty()) {
        trouble =
            "it waits to hear whether schema %s lacks a field that an earlier one has, and %s. To go on unchecked, %s"
                .formatted(id, lease.heard.trouble(), renames.wayOnWithout(lease.unjudged));
      } else if (lease != null && !id.ofKey() && lease.heard.lacks(lease.texts.inOrder())) {
        // Producers may name their subjects in another way, or a proxy may hide this one.
        String cause = "the registry does not list it in the subject " + lease.texts.subject();
        renames
            .lackedBesideSpareFields(lease.heard.subject().namesBeside(lease.schema), false)
            .findFirst()
            .ifPresent(column -> trouble = waitFor(column, cause));
      }
      recentUntilNanos =
          (lease == null || isAwaited ? clock.nanos() : lease.heard.nanos()) + RETRY_NANOS;
      askAtNanos = clock.nanos() + (problem == null ? RETRY_NANOS : DENIAL_LIFE_NANOS);
    }

    private String waitFor(String column, String cause) {
      return ("it waits to hear whether a field of schema %s was renamed to column \"%s\", and %s. "
              + "If FIELD was, %s. If none was, %s")
          .formatted(
              id,
              column,
              cause,
              renames.wayOnWith(List.of(new Alias(column, "FIELD"))),
              renames.wayOnWith(List.of(new Alias(column, column))));
    }

    private void fail(Throwable failure) {
      if (!(failure instanceof SchemaSearch.NotFound)) {
        trouble = "it waits for schema %s, and %s".formatted(id, registry.trouble(failure));
      } else if (!registry.rejectsUnknown()) {
        trouble =
            ("it waits for schema %s, which the registry lacks or hides from this login (error 40403); "
                    + "with unknown_schema = 'reject' and on_error = 'reject', the source rejects such events instead")
                .formatted(id);
      } else if (++denials >= DENIALS_BELIEVED) {
        problem = "is not in the registry";
      }
    }
  }
}
