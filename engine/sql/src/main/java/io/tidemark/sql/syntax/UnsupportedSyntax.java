package io.tidemark.sql.syntax;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.tidemark.sql.grammar.SqlParser;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;

/** Recognises valid PostgreSQL that the grammar leaves out, by the words where parsing stopped. */
final class UnsupportedSyntax {
  /** A phrase may end this many tokens before the error, since its words can pass for names. */
  private static final int LOOK_BACK = 1;

  private static final List<Phrase> STATEMENTS =
      phrases(
          """
          analyse, analyze, call, checkpoint, cluster, comment = this form of COMMENT, do,
          declare ? scroll = a cursor with SCROLL, declare ? insensitive scroll = a cursor with SCROLL,
          declare ? binary = a BINARY cursor,
          execute = EXECUTE with an argument that is no constant,
          explain analyze verbose, explain analyze insert, explain analyze update,
          explain analyze delete, explain analyze execute, explain analyze create,
          explain analyze materialized view,
          explain verbose, explain insert, explain update,
          explain delete, explain execute, explain ( = EXPLAIN with options,
          fetch = this form of FETCH, move = this form of MOVE,
          import, listen, load, lock = LOCK in another mode than ACCESS SHARE, merge, notify,
          prepare = this form of PREPARE,
          refresh, reindex, security label,
          unlisten, vacuum, rollback to, rollback work to, rollback transaction to,
          commit prepared, rollback prepared, discard plans, discard sequences, discard temp,
          set constraints, set names, set transaction snapshot,
          alter table = this form of ALTER TABLE, alter source ? drop = DROP COLUMN,
          alter materialized view = this form of ALTER MATERIALIZED VIEW,
          alter view = this form of ALTER VIEW, alter index = this form of ALTER INDEX, create unique index,

          create function = this form of CREATE FUNCTION,
          create or replace function = this form of CREATE FUNCTION,
          create or replace procedure, create temp, create temporary,
          create unlogged, create recursive, create global, create local\
          """);

  private static final List<Phrase> OBJECTS =
      phrases(
          """
          access method, aggregate, cast, collation, conversion, database,
          domain, event trigger, extension, foreign, function, group, language, operator,
          policy, procedure, publication, routine, rule, sequence, server,
          statistics, subscription, system, tablespace, text search, trigger, type\
          """);

  private static final List<Phrase> CLAUSES =
      phrases(
          """
          with ties, with no data,
          tablesample, for update, for no key update, for share, for key share,
          overriding, current of,
          group by all, not similar to = SIMILAR TO, similar to, overlaps, placing, variadic, current_time,
          unique, check, references, foreign key, generated, inherits, partition by, partition of,
          tablespace, deferrable, initially, and chain, and no chain, force quote, force null,
          force not null, is normalized, is document, rows from, collation for, freeze,
          from only = ONLY, update only = ONLY,
          like any, like all, ilike any, ilike all, operator ( = OPERATOR(),
          [ [ = a multidimensional array, [ ? : = an array slice,
          [ : = an array slice, => = a named argument, := = a named argument,
          year to = an interval with fields, day to = an interval with fields,
          hour to = an interval with fields, minute to = an interval with fields,
          as ( insert = a write in WITH, as ( update = a write in WITH,
          as ( delete = a write in WITH,
          ) update = WITH before UPDATE, ) delete = WITH before DELETE,
          bit varying = the type bit varying\
          """);

  /** Words that are only a missing feature in one kind of statement, and otherwise a mistake. */
  private static final Map<String, List<Phrase>> CLAUSES_BY_STATEMENT =
      Map.of(
          "create",
          phrases(
              """
              collate = COLLATE for a column, exclude, include,
              with check option, with ? check option = WITH CHECK OPTION,
              ( like = CREATE TABLE LIKE\
              """),
          "alter",
          phrases(
              "with grant option, grant option for, on sequences, on functions, on routines, on types, rename to = renaming a role"),
          "update",
          phrases("from = UPDATE with FROM"),
          "delete",
          phrases("using = DELETE with USING"),
          "grant",
          phrases(
              "with grant option, with admin option, granted by, all sequences, all functions, on function, on sequence"),
          "revoke",
          phrases(
              "grant option for, admin option for, on function, on sequence, granted by, all sequences, all functions"),
          "copy",
          phrases("where = COPY with WHERE"),
          "select",
          phrases(
              "into = SELECT INTO, using < = ORDER BY with USING, using > = ORDER BY with USING"));

  private UnsupportedSyntax() {}

  /** Names the construct at the token that the parser could not take, if it is a known one. */
  static Optional<String> at(List<Token> tokens, int offending) {
    int first = offending;
    while (first > 0 && !wordAt(tokens, first - 1).equals(";")) {
      first--;
    }
    String verb = wordAt(tokens, first);
    boolean namesObject = verb.equals("create") || verb.equals("alter") || verb.equals("drop");
    Optional<String> object =
        namesObject ? startingAt(OBJECTS, tokens, first + 1) : Optional.empty();
    return startingAt(STATEMENTS, tokens, first)
        .or(() -> object.map(name -> Ascii.toUpperCase(verb) + " " + name))
        .or(() -> around(CLAUSES, tokens, offending))
        .or(() -> around(CLAUSES_BY_STATEMENT.getOrDefault(verb, List.of()), tokens, offending));
  }

  private static Optional<String> startingAt(List<Phrase> phrases, List<Token> tokens, int from) {
    return phrases.stream().filter(p -> p.startsAt(tokens, from)).map(Phrase::name).findFirst();
  }

  private static Optional<String> around(List<Phrase> phrases, List<Token> tokens, int offending) {
    for (Phrase phrase : phrases) {
      int earliest = offending - LOOK_BACK - phrase.words().size() + 1;
      for (int from = Math.max(0, earliest); from <= offending; from++) {
        if (phrase.startsAt(tokens, from)) {
          return Optional.of(phrase.name());
        }
      }
    }
    return Optional.empty();
  }

  private static String wordAt(List<Token> tokens, int index) {
    Token token = tokens.get(Math.min(index, tokens.size() - 1));
    boolean quoted =
        token.getType() == SqlParser.STRING || token.getType() == SqlParser.QUOTED_NAME;
    return quoted ? "''" : token.getText();
  }

  /** Reads entries such as {@code a b} or {@code a ? c = its name}, where ? is any token. */
  private static List<Phrase> phrases(String entries) {
    return Splitter.on(',').trimResults().splitToStream(entries).map(Phrase::of).toList();
  }

  private record Phrase(List<String> words, String name) {
    static Phrase of(String entry) {
      List<String> parts = Splitter.on(" = ").splitToList(entry);
      return new Phrase(
          Splitter.on(' ').splitToList(parts.getFirst()),
          parts.size() == 1 ? Ascii.toUpperCase(entry) : parts.getLast());
    }

    boolean startsAt(List<Token> tokens, int from) {
      return IntStream.range(0, words.size())
          .allMatch(i -> words.get(i).equals("?") || words.get(i).equals(wordAt(tokens, from + i)));
    }
  }
}
