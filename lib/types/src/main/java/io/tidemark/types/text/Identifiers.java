package io.tidemark.types.text;

import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes names as SQL has them. */
public final class Identifiers {
  /**
   * PostgreSQL's keywords, but for those that can be any kind of name. Each has its category: R is
   * reserved, T can name only a type or a function, and C anything else.
   */
  public static final Map<String, String> KEYWORDS =
      Map.of(
              "R",
              """
              all analyse analyze and any array as asc asymmetric both case cast check collate column
              constraint create current_catalog current_date current_role current_time
              current_timestamp current_user default deferrable desc distinct do else end except false
              fetch for foreign from grant group having in initially intersect into lateral leading
              limit localtime localtimestamp not null offset on only or order placing primary
              references returning select session_user some symmetric table then to trailing true
              union unique user using variadic when where window with\
              """,
              "T",
              """
              authorization binary collation concurrently cross current_schema freeze full ilike inner
              is isnull join left like natural notnull outer overlaps right similar tablesample
              verbose\
              """,
              "C",
              """
              between bigint bit boolean char character coalesce dec decimal exists extract float
              greatest grouping inout int integer interval least national nchar none normalize nullif
              numeric out overlay position precision real row setof smallint substring time timestamp
              treat trim values varchar xmlattributes xmlconcat xmlelement xmlexists xmlforest
              xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable\
              """)
          .entrySet()
          .stream()
          .flatMap(kind ->
              Stream.of(kind.getValue().split("\\s+")).map(word -> Map.entry(word, kind.getKey())))
          .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));

  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

  private Identifiers() {}

  /** Returns a name, in quotes if it needs them. */
  public static String quoted(String name) {
    return PLAIN_NAME.matcher(name).matches() && !KEYWORDS.containsKey(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }
}
