package io.tidemark.fuzz;

import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.Cursor;
import io.tidemark.query.QueryContext;
import io.tidemark.query.Step;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.sql.Fingerprint;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.sql.bind.BoundStatement;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Utf8;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses, binds and plans any text. A query is also run, and must give PostgreSQL's rows, and the
 * same again with its constants lifted out for the plan cache.
 */
final class SqlTarget {
  private static final FixedCluster CLUSTER = FixedCluster.INSTANCE;
  private static final int MAX_STEPS = 20;

  /** These may rightly give other rows in another order, at another time or on another server. */
  private static final Pattern UNSETTLED =
      Pattern.compile(
          "(?is)limit|offset|fetch|distinct\\W*on|row_number|_agg|now|current_|localtime|version|user"
              + "|age\\W*\\(|pg_|_description|information_schema|tidemark|notes|clicks|reg[a-z]+|oid");

  private SqlTarget() {}

  static void check(byte[] input) {
    // The protocol refuses anything else before the parser sees it.
    if (!Utf8.isValid(input, 0, input.length)) {
      return;
    }
    String sql = Target.text(input, 0);
    Optional<List<String>> ours = run(sql, List.of(), List.of());
    Optional<List<String>> lifted =
        Fingerprint.of(sql)
            .flatMap(print ->
                run(print.template().sql(), print.template().parameterTypes(), print.values()));
    if (ours.isEmpty() || UNSETTLED.matcher(sql).find()) {
      return;
    }
    lifted.ifPresent(rows -> Target.expectEqual("with constants lifted", ours.get(), rows));
    Postgres.rows(sql)
        .ifPresent(rows -> Target.expectEqual("PostgreSQL", sorted(rows), ours.get()));
  }

  /** Returns the rows, if the text is one query that is not refused and soon ends. */
  private static Optional<List<String>> run(String sql, List<SqlType> types, List<String> values) {
    try {
      List<BoundStatement> script =
          ParsedStatement.parseAll(sql).stream()
              .map(parsed -> parsed.bind(CLUSTER.catalog(), types))
              .toList();
      if (script.size() != 1
          || !(script.getFirst().statement() instanceof Statement.Query query)
          || script.getFirst().parameterTypes().size() != values.size()) {
        return Optional.empty();
      }
      Vector[] parameters = new Vector[values.size()];
      Arrays.setAll(
          parameters,
          i -> TextFormat.parse(script.getFirst().parameterTypes().get(i), values.get(i)));
      return read(query, parameters);
    } catch (SqlException refusal) {
      return Optional.empty();
    }
  }

  private static Optional<List<String>> read(Statement.Query query, Vector[] parameters) {
    List<List<@Nullable String>> rows = new ArrayList<>();
    try (Cursor cursor =
        PreparedQuery.prepare(query, CLUSTER.catalog())
            .open(new QueryContext(parameters, CLUSTER, 1, 1, List.of(), CLUSTER::rows))) {
      for (int step = 0; step < MAX_STEPS; step++) {
        switch (cursor.next()) {
          case Step.Rows(Batch batch) ->
              rows.addAll(
                  ValueTarget.texts(query.columns().stream().map(Column::type).toList(), batch));
          case Step.Wait _ -> {}
          case Step.Done _ -> {
            return Optional.of(sorted(rows));
          }
        }
      }
    }
    return Optional.empty();
  }

  private static List<String> sorted(List<List<@Nullable String>> rows) {
    return rows.stream().map(Object::toString).sorted().toList();
  }
}
