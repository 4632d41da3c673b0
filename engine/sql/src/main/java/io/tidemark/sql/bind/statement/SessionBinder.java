package io.tidemark.sql.bind.statement;

import com.google.common.base.Ascii;
import io.tidemark.expression.Evaluator;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.WrittenArgument;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.grammar.SqlParser.BeginContext;
import io.tidemark.sql.grammar.SqlParser.CloseContext;
import io.tidemark.sql.grammar.SqlParser.CommitContext;
import io.tidemark.sql.grammar.SqlParser.DeallocateContext;
import io.tidemark.sql.grammar.SqlParser.DiscardContext;
import io.tidemark.sql.grammar.SqlParser.ExecuteContext;
import io.tidemark.sql.grammar.SqlParser.FetchContext;
import io.tidemark.sql.grammar.SqlParser.OptionValueContext;
import io.tidemark.sql.grammar.SqlParser.ResetContext;
import io.tidemark.sql.grammar.SqlParser.RollbackContext;
import io.tidemark.sql.grammar.SqlParser.SavepointContext;
import io.tidemark.sql.grammar.SqlParser.SessionContext;
import io.tidemark.sql.grammar.SqlParser.SessionUserContext;
import io.tidemark.sql.grammar.SqlParser.SetByWordContext;
import io.tidemark.sql.grammar.SqlParser.SetContext;
import io.tidemark.sql.grammar.SqlParser.SetDefaultModesContext;
import io.tidemark.sql.grammar.SqlParser.SetModesContext;
import io.tidemark.sql.grammar.SqlParser.SetUserContext;
import io.tidemark.sql.grammar.SqlParser.SetZoneIntervalContext;
import io.tidemark.sql.grammar.SqlParser.ShowContext;
import io.tidemark.sql.grammar.SqlParser.TransactionModesContext;
import io.tidemark.sql.grammar.SqlParser.UnlistenContext;
import io.tidemark.sql.grammar.SqlParser.VariableContext;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.Identifiers;
import io.tidemark.types.text.TextFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Binds the statements that control a session and its transactions. */
final class SessionBinder {
  static final String SEARCH_PATH = "search_path";
  private static final String SESSION_USER = "session_authorization";

  private SessionBinder() {}

  static Statement bind(SessionContext session) {
    return switch (session) {
      case BeginContext begin -> new SessionStatement.Begin(modes(begin.transactionModes()));
      case CommitContext _ -> new SessionStatement.Commit();
      case RollbackContext _ -> new SessionStatement.Rollback();
      case SetModesContext set ->
          new SessionStatement.SetModes(modes(set.transactionModes()), false);
      case SetDefaultModesContext set ->
          new SessionStatement.SetModes(modes(set.transactionModes()), true);
      case SetContext set ->
          new SessionStatement.SetVariable(nameOf(set.variable()), valueOf(set), set.local != null);
      case SetByWordContext set -> {
        String value = set.getStop().getText();
        yield set.word.getText().equals("role")
            ? new SessionStatement.SetVariable("role", value, set.local != null)
            : new SessionStatement.SetVariable(
                SEARCH_PATH, Identifiers.quoted(value), set.local != null);
      }
      case SetUserContext set ->
          new SessionStatement.SetVariable(
              SESSION_USER,
              set.name() == null && set.STRING() == null ? null : set.getStop().getText(),
              set.local != null);
      case SessionUserContext user ->
          user.verb.getText().equals("show")
              ? new SessionStatement.Show(SESSION_USER)
              : new SessionStatement.SetVariable(SESSION_USER, null, false);
      case SetZoneIntervalContext set ->
          new SessionStatement.SetVariable("timezone", offsetOf(set), set.local != null);
      case ResetContext reset ->
          new SessionStatement.SetVariable(
              reset.all != null ? "all" : nameOf(reset.variable()), null, false);
      case ShowContext show when show.level != null ->
          new SessionStatement.Show("transaction_isolation");
      case ShowContext show ->
          new SessionStatement.Show(show.all != null ? "all" : nameOf(show.variable()));
      case DeallocateContext deallocate ->
          new SessionStatement.Deallocate(
              deallocate.name() == null ? null : deallocate.name().getText());
      case ExecuteContext execute ->
          new SessionStatement.Execute(
              execute.name().getText(),
              execute.argument().stream()
                  .map(each ->
                      new WrittenArgument(
                          each.absent == null ? each.getText() : null, each.NUMBER() != null))
                  .toList());
      case SavepointContext point ->
          new SessionStatement.Savepoint(point.name().getText(), point.release != null);
      case DiscardContext _ -> new SessionStatement.DiscardAll();
      case FetchContext fetch ->
          new SessionStatement.Fetch(fetch.name().getText(), countOf(fetch), fetch.move != null);
      case CloseContext close ->
          new SessionStatement.Close(close.name() == null ? null : close.name().getText());
      case UnlistenContext _ -> new SessionStatement.Nothing("UNLISTEN");
      default -> throw Errors.unknownRule(session);
    };
  }

  private static long countOf(FetchContext fetch) {
    if (fetch.NUMBER() == null) {
      return fetch.all == null ? 1 : Long.MAX_VALUE;
    }
    long count =
        ((LongVector) TextFormat.parse(SqlType.BIGINT, fetch.NUMBER().getText())).values[0];
    if (count == 0) {
      throw SqlException.unsupported("fetching a cursor's current row again");
    }
    return count;
  }

  /** No variable stands for TIME ZONE. */
  private static String nameOf(@Nullable VariableContext variable) {
    return variable == null ? "timezone" : Ascii.toLowerCase(variable.getText());
  }

  /** The last field is the unit of a bare number, and what is smaller than it is dropped. */
  private static String offsetOf(SetZoneIntervalContext set) {
    String text = set.STRING().getText().strip();
    String unit = set.first == null ? "second" : set.intervalUnit().getLast().getText();
    if (set.first != null
        && !(set.first.getText().equals("hour") && (set.last == null || unit.equals("minute")))) {
      throw Errors.syntax("time zone interval must be HOUR or HOUR TO MINUTE");
    }
    Expr written =
        Typing.literal(text.matches("[+-]?[\\d.]+") ? text + " " + unit : text, SqlType.INTERVAL);
    Expr offset =
        Functions.call("date_trunc", List.of(new Expr.Literal(unit, SqlType.TEXT), written));
    return "INTERVAL '" + TextFormat.format(SqlType.INTERVAL, Evaluator.valueOf(offset), 0) + "'";
  }

  private static @Nullable String valueOf(SetContext set) {
    OptionValueContext first = set.optionValue(0);
    return set.timeZone() != null && first.label() != null && first.getText().equals("local")
        ? null
        : valueOf(nameOf(set.variable()), set.optionValue());
  }

  /** Returns null for DEFAULT. Each item of a path is one name, even if it is a string. */
  static @Nullable String valueOf(String variable, List<OptionValueContext> items) {
    if (items.getFirst().label() != null && items.getFirst().getText().equals("default")) {
      return null;
    }
    return items.stream()
        .map(OptionValueContext::getText)
        .map(item -> variable.equals(SEARCH_PATH) ? Identifiers.quoted(item) : item)
        .collect(Collectors.joining(", "));
  }

  /**
   * A transaction reads one epoch, which meets every level up to REPEATABLE READ. One that only
   * reads is serializable too, but two that write can each miss the other's change.
   */
  private static SessionStatement.Modes modes(@Nullable TransactionModesContext written) {
    if (written == null) {
      return new SessionStatement.Modes(null, null);
    }
    SessionStatement.Modes modes =
        new SessionStatement.Modes(
            access(written).map("only"::equals).orElse(null), isolation(written).orElse(null));
    if ("serializable".equals(modes.isolation()) && !Objects.equals(modes.readOnly(), true)) {
      throw SqlException.unsupported("SERIALIZABLE in a transaction that is not READ ONLY");
    }
    return modes;
  }

  private static Optional<String> access(TransactionModesContext modes) {
    return modes.transactionMode().stream()
        .flatMap(mode -> Stream.ofNullable(mode.access))
        .map(Token::getText)
        .reduce((_, last) -> last);
  }

  private static Optional<String> isolation(TransactionModesContext modes) {
    return modes.transactionMode().stream()
        .flatMap(mode -> Stream.ofNullable(mode.isolationLevel()))
        .map(level -> level.children.stream().map(word -> word.getText()))
        .map(words -> words.collect(Collectors.joining(" ")))
        .reduce((_, last) -> last);
  }
}
