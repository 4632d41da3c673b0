package io.tidemark.sql.bind.statement;

import io.tidemark.plan.catalog.Statement;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.grammar.SqlParser.SubscribeContext;
import io.tidemark.sql.syntax.ScriptParser;
import io.tidemark.types.Interval;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.TextFormat;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds SUBSCRIBE. */
final class SubscribeBinder {
  private static final Duration SHORTEST_PIN_INTERVAL = Duration.ofSeconds(1);

  /** A pin lasts this long, so a longer interval would leave times without any. */
  private static final Duration LONGEST_PIN_INTERVAL = Duration.ofMinutes(10);

  private SubscribeBinder() {}

  /** {@code copy} holds the options of the COPY around it, if there is one. */
  static Statement.Subscribe bind(
      SubscribeContext subscribe,
      String script,
      Binding binding,
      @Nullable Map<String, String> copy) {
    String sql =
        subscribe.query() != null
            ? ScriptParser.sourceOf(subscribe.query(), script)
            : "TABLE " + ScriptParser.sourceOf(subscribe.qualifiedName(), script);
    return new Statement.Subscribe(
        StatementBinder.query(ScriptParser.parse(sql).getFirst().query(), binding),
        sql,
        subscribe.after == null ? null : epoch(subscribe.after.getText()),
        subscribe.every == null ? null : micros(subscribe.every.getText()),
        copy);
  }

  private static long epoch(String text) {
    return ((LongVector) TextFormat.parse(SqlType.BIGINT, text)).values[0];
  }

  private static long micros(String text) {
    Interval every = (Interval) ((ObjectVector) TextFormat.parse(SqlType.INTERVAL, text)).values[0];
    if (every.months() != 0
        || every.days() != 0
        || every.micros() < SHORTEST_PIN_INTERVAL.toNanos() / 1000
        || every.micros() > LONGEST_PIN_INTERVAL.toNanos() / 1000) {
      throw Errors.of(
          SqlState.INVALID_PARAMETER_VALUE, "PIN EVERY takes from 1 second to 10 minutes");
    }
    return every.micros();
  }
}
