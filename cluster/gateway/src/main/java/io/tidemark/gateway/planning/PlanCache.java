package io.tidemark.gateway.planning;

import io.tidemark.gateway.admission.SharedWork;
import io.tidemark.sql.Fingerprint;
import io.tidemark.sql.Literals;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The texts that one event loop has seen lately. Only that loop uses it. */
public final class PlanCache {
  private static final int MAX_TEXTS = 512;
  private static final int MAX_TEXT_LENGTH = 8192;

  private record Key(String sql, List<SqlType> declaredTypes) {}

  private final Executor planners;
  private final RecentValues<Key, CompletableFuture<List<Template>>> texts;
  private final RecentValues<Fingerprint.Template, TextFamily> families;
  private final RecentValues<Integer, Lookalike> lookalikes;
  private final UnpaidPlans plans;

  /**
   * Makes a cache that parses and binds on {@code planners}, as that may take long.
   *
   * @param memoryBytes is for its parsed texts, their constants and their plans together
   */
  public PlanCache(Executor planners, long memoryBytes) {
    this.planners = planners;
    texts = new RecentValues<>(MAX_TEXTS, memoryBytes * 2 / 5);
    families = new RecentValues<>(MAX_TEXTS, memoryBytes / 10);
    lookalikes = new RecentValues<>(MAX_TEXTS, memoryBytes / 10);
    plans = new UnpaidPlans(memoryBytes * 2 / 5);
  }

  /** Returns whether a text is short enough to be kept and shared. */
  public static boolean keeps(String sql) {
    return sql.length() <= MAX_TEXT_LENGTH;
  }

  /** Parses a text, with its constants lifted out where that is possible. */
  public SqlText parse(String sql, List<SqlType> declaredTypes) {
    CompletableFuture<List<Template>> known = known(new Key(sql, declaredTypes));
    if (known != null) {
      return new SqlText(sql, null, known);
    }
    Fingerprint lifted = declaredTypes.isEmpty() ? split(sql) : null;
    if (lifted == null || lifted.values().isEmpty()) {
      return parseAsWritten(sql, declaredTypes);
    }
    Fingerprint.Template shape = lifted.template();
    return new SqlText(sql, lifted.values(), lookUp(shape.sql(), shape.parameterTypes()));
  }

  public SqlText parseAsWritten(String sql, List<SqlType> declaredTypes) {
    return new SqlText(sql, null, lookUp(sql, declaredTypes));
  }

  private @Nullable Fingerprint split(String sql) {
    Lookalike known = keeps(sql) ? lookalikes.get(Lookalike.hashOf(sql)) : null;
    Fingerprint likewise = known == null ? null : known.splitLikewise(sql);
    return likewise != null
        ? likewise
        : Literals.of(sql).map(found -> lift(sql, found)).orElse(null);
  }

  private Fingerprint lift(String sql, Literals literals) {
    Fingerprint all = literals.liftAll();
    TextFamily family = families.get(all.template());
    if (family == null) {
      family = new TextFamily(literals, all.values());
      families.put(all.template(), family, family.bytes());
    }
    Fingerprint split = family.split(literals, all.values());
    if (keeps(sql)) {
      lookalikes.put(
          Lookalike.hashOf(sql),
          new Lookalike(sql, split, family.startsIn(literals)),
          family.bytes() + 2L * Character.BYTES * sql.length());
    }
    return split;
  }

  private CompletableFuture<List<Template>> lookUp(String sql, List<SqlType> declaredTypes) {
    Key key = new Key(sql, declaredTypes);
    // A client may declare thousands of parameters that its text does not have.
    if (!keeps(sql) || declaredTypes.size() > sql.length()) {
      return startParsing(key);
    }
    CompletableFuture<List<Template>> statements = known(key);
    if (statements == null) {
      statements = startParsing(key);
      texts.put(key, statements, TextMemory.of(sql));
    }
    return statements;
  }

  private @Nullable CompletableFuture<List<Template>> known(Key key) {
    CompletableFuture<List<Template>> statements = texts.get(key);
    return statements == null || SharedWork.wasRefused(statements) ? null : statements;
  }

  private CompletableFuture<List<Template>> startParsing(Key key) {
    return SharedWork.start(
        () ->
            ParsedStatement.parseAll(key.sql).stream()
                .map(parsed -> new Template(parsed, key.declaredTypes, planners, plans))
                .toList(),
        TransactionTexts.isLoneControl(key.sql) ? Runnable::run : planners);
  }
}
