package io.tidemark.server.http;

import io.tidemark.sql.logical.SessionFunctions;
import io.tidemark.sql.syntax.Lexer;
import io.tidemark.types.SqlException;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Parser;

/**
 * The rule that a run of the console's query box stands by itself. Its session ends with the run,
 * so a transaction or a setting that is meant for the next run would be dropped in silence.
 */
final class WholeScript {

  /** After a few more, the driver would commit in the middle of the run. */
  private static final int MAX_STATEMENTS = 250;

  private static final String WHY = " Each run is a session of its own, so nothing was run.";

  private static final Set<String> HARMLESS =
      Set.of("", "SELECT", "TABLE", "VALUES", "SHOW", "SET");

  private WholeScript() {}

  private static String firstWord(String statement) {
    Lexer lexer = new Lexer(statement);
    try {
      return lexer.next() == Lexer.Kind.END
          ? ""
          : statement.substring(lexer.start(), lexer.end()).toUpperCase(Locale.ROOT);
    } catch (SqlException _) {
      // The gateway stops at the same place, and reports it.
      return "";
    }
  }

  private static boolean namesLastingEffect(String statement) {
    Lexer lexer = new Lexer(statement);
    try {
      while (lexer.next() != Lexer.Kind.END) {
        if ((lexer.kind() == Lexer.Kind.WORD || lexer.kind() == Lexer.Kind.QUOTED_NAME)
            && SessionFunctions.hasLastingEffect(lexer.value())) {
          return true;
        }
      }
      return false;
    } catch (SqlException _) {
      // The gateway stops at the same place, and runs nothing of this statement.
      return false;
    }
  }

  /**
   * Throws if the script depends on an earlier run, or leaves something for a later one.
   *
   * @return whether it surely only reads
   */
  static boolean check(String script) throws SQLException {
    boolean onlyReads = true;
    boolean inBlock = false;
    String last = "";
    List<NativeQuery> statements = Parser.parseJdbcSql(script, true, false, true, false, false);
    if (statements.size() > MAX_STATEMENTS) {
      throw new SQLException(
          "A run can have at most %d statements, so nothing was run. Use psql for longer scripts."
              .formatted(MAX_STATEMENTS),
          "54000");
    }
    for (NativeQuery statement : statements) {
      String word = firstWord(statement.nativeSql);
      last = word.isEmpty() ? last : word;
      onlyReads &= HARMLESS.contains(word) && !namesLastingEffect(statement.nativeSql);
      switch (word) {
        case "BEGIN", "START" -> inBlock = true;
        case "COMMIT", "END", "ROLLBACK", "ABORT" -> {
          if (!inBlock) {
            throw new SQLException(last + " needs its BEGIN in the same run." + WHY, "25P01");
          }
          inBlock = false;
        }
        default -> {}
      }
    }
    if (inBlock) {
      throw new SQLException("BEGIN needs its COMMIT or ROLLBACK in the same run." + WHY, "25001");
    }
    if (last.equals("SET")) {
      throw new SQLException("SET needs the statements it is for in the same run." + WHY, "55000");
    }
    return onlyReads;
  }
}
