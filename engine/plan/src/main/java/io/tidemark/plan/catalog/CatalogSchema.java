package io.tidemark.plan.catalog;

import static java.util.Objects.requireNonNull;

import io.tidemark.types.CatalogType;
import io.tidemark.types.Column;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The definitions of the tables and views in pg_catalog and information_schema. */
public final class CatalogSchema {
  /** The last column of each table whose id is fixed. It holds that id, and {@code *} omits it. */
  public static final String TABLE_OID = "tableoid";

  private static final Pattern FIXED_OID = Pattern.compile("^(\\w+)(=\\d+)(.*)", Pattern.DOTALL);
  private static final int FIRST_TABLE_ID = 500;
  private static final int FIRST_VIEW_ID = 700;
  private static final Pattern COLUMN = Pattern.compile("(\\w+)(?::(\\w+)(\\[])?)?(?:=(.*))?");

  private static final Map<QualifiedName, Relation> BY_NAME = new LinkedHashMap<>();
  private static final Map<RelationId, Relation> BY_ID = new HashMap<>();

  /** By the column's name with its table's in front. */
  private static final Map<String, String> DEFAULTS = new HashMap<>();

  static {
    int id = FIRST_TABLE_ID;
    for (String paragraph : paragraphs("tables.txt")) {
      List<String> words =
          words(
              "pg_catalog."
                  + FIXED_OID.matcher(paragraph).replaceFirst("$1$3 " + TABLE_OID + ":oid$2"));
      add(new Relation.Virtual(new RelationId(id++), headerOf(words), columns(words)));
    }
    id = FIRST_VIEW_ID;
    for (String paragraph : paragraphs("views.txt")) {
      int query = paragraph.indexOf("\nAS ");
      List<String> words = words(paragraph.substring(0, query));
      String sql = "CREATE VIEW " + words.getFirst() + paragraph.substring(query);
      add(
          new Relation.PlainView(
              new RelationId(id++),
              headerOf(words),
              columns(words),
              new Definition(sql, List.of()),
              false));
    }
  }

  private CatalogSchema() {}

  /** Finds a relation by its name, which needs no schema if that is pg_catalog. */
  public static Optional<Relation> find(QualifiedName name) {
    return Optional.ofNullable(
        BY_NAME.get(
            name.isInPublic() ? new QualifiedName(QualifiedName.PG_CATALOG, name.name()) : name));
  }

  public static Optional<Relation> find(RelationId id) {
    return Optional.ofNullable(BY_ID.get(id));
  }

  public static Stream<Relation> relations() {
    return BY_NAME.values().stream();
  }

  public static @Nullable String defaultOf(Relation table, Column column) {
    return DEFAULTS.get(table.name() + "." + column.name());
  }

  /** Returns the id that PostgreSQL has fixed for a table, if it has. */
  public static Optional<Integer> fixedOidOf(Relation table) {
    return find(table.id())
        .map(own -> DEFAULTS.get(own.name() + "." + TABLE_OID))
        .map(Integer::valueOf);
  }

  private static void add(Relation relation) {
    BY_NAME.put(relation.qualifiedName(), relation);
    BY_ID.put(relation.id(), relation);
  }

  private static RelationHeader headerOf(List<String> words) {
    return RelationHeader.of(QualifiedName.fromJoined(words.getFirst()));
  }

  private static List<Column> columns(List<String> words) {
    List<Column> columns = new ArrayList<>();
    for (String word : words.subList(1, words.size())) {
      Matcher parts = COLUMN.matcher(word);
      if (!parts.matches()) {
        throw new InvariantViolation(word + " describes no column");
      }
      String name = Objects.requireNonNullElse(parts.group(2), "text");
      SqlType type =
          CatalogType.named(name)
              .map(CatalogType::type)
              .or(() -> TypeNames.find(name))
              .orElseThrow();
      columns.add(
          new Column(parts.group(1), parts.group(3) == null ? type : SqlType.arrayOf(type)));
      if (parts.group(4) != null) {
        DEFAULTS.put(words.getFirst() + "." + parts.group(1), parts.group(4));
      }
    }
    return List.copyOf(columns);
  }

  private static List<String> words(String text) {
    return List.of(text.split("\\s+", -1));
  }

  private static List<String> paragraphs(String resource) {
    try (InputStream in =
        requireNonNull(
            CatalogSchema.class.getResourceAsStream("/io/tidemark/plan/postgres/" + resource))) {
      String text = new String(in.readAllBytes(), StandardCharsets.UTF_8);
      return List.of(text.replaceAll("(?m)^#.*\n", "").strip().split("\n\n+", -1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
