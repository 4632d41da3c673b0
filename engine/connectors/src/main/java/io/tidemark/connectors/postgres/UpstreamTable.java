package io.tidemark.connectors.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.TableMarks;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import io.tidemark.types.Widenings;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table as PostgreSQL's catalog has it. Most components are those of {@link TableMarks}.
 *
 * @param name is quoted and has its schema
 * @param width how many columns it has ever had
 * @param isViaRoot whether the publication would send a partition's changes under another name
 * @param obstacle why it cannot be followed, whichever of its columns are wanted
 */
record UpstreamTable(
    long oid,
    String name,
    QualifiedName plainName,
    long file,
    long toast,
    int width,
    long key,
    List<Integer> keyNumbers,
    String publication,
    boolean isViaRoot,
    List<String> ways,
    @Nullable String obstacle,
    List<Attribute> attributes,
    String publicationName) {
  record Attribute(int number, Column column, long type, long version, boolean isGenerated) {}

  /** Returns our table with this one's columns and key. */
  Relation.SourceTable describe(Relation.SourceTable ours) {
    requireFollowable(attributes);
    List<Integer> numbers = attributes.stream().map(Attribute::number).toList();
    return ours.withColumns(attributes.stream().map(Attribute::column).toList())
        .withPrimaryKey(keyNumbers.stream().map(numbers::indexOf).toList());
  }

  /**
   * Throws if another table has taken the name that ours refers to, as in an online migration. The
   * stream goes by oids, and would go on with a table that nobody writes any more.
   */
  void requireNoNamesake(Relation.SourceTable ours, UpstreamCatalog catalog) throws SQLException {
    if (!plainName.equals(new QualifiedName(ours.upstreamSchema(), ours.upstreamName()))) {
      Optional<UpstreamCatalog.Namesake> namesake = catalog.namesakeOf(ours, oid);
      if (namesake.isPresent()) {
        throw problem(
            "was %s.%s, and another has that name now%s"
                .formatted(
                    ours.upstreamSchema(),
                    ours.upstreamName(),
                    namesake.get().isOrdinaryTable()
                        ? ""
                        : ", which is no ordinary table; " + wayToAnotherTable(ours)));
      }
    }
  }

  /**
   * Matches our table's columns by name, for a copy. It throws unless all their values will fit,
   * since a copy that fails half way leaves neither the old rows nor the new.
   *
   * @param mayBeGone those of our columns that may become NULL
   */
  TableMarks marksFor(Relation.SourceTable ours, IntPredicate mayBeGone, UpstreamCatalog catalog)
      throws SQLException {
    requireNoNamesake(ours, catalog);
    List<Optional<Attribute>> matches = ours.columns().stream().map(this::named).toList();
    requireFollowable(matches.stream().flatMap(Optional::stream).toList());
    for (int i = 0; i < matches.size(); i++) {
      Column column = ours.columns().get(i);
      if (matches.get(i).isPresent()) {
        requireFit(matches.get(i).get(), column, ours);
      } else if (!mayBeGone.test(i)) {
        throw problem(
            (ours.building()
                    ? "has lost its column \"%s\" meanwhile; create the table again"
                    : "has no column \"%s\" any more, which a view reads; give it that name again, or replace or drop those views")
                .formatted(column.name()));
      }
    }
    List<Integer> numbers =
        matches.stream().map(each -> each.map(Attribute::number).orElse(0)).toList();
    if (!Set.copyOf(keyNumbers)
        .equals(ours.primaryKey().stream().map(numbers::get).collect(Collectors.toSet()))) {
      throw problem("has another primary key; " + wayToAnotherTable(ours));
    }
    List<Long> types = matches.stream().map(each -> each.map(Attribute::type).orElse(0L)).toList();
    return marks(numbers, types, requireNonNull(catalog.partsOf(List.of(types)).get(types)));
  }

  private void requireFit(Attribute attribute, Column column, Relation.SourceTable ours) {
    SqlType theirs = attribute.column.type();
    if (!UpstreamTypes.fits(theirs, column.type())) {
      throw problem(
          "has the type %s in its column \"%s\" now, which does not fit %s; %s"
              .formatted(
                  TypeNames.declared(theirs),
                  column.name(),
                  TypeNames.declared(column.type()),
                  Widenings.holds(theirs, column.type())
                      ? Advice.byWidening(ours.qualifiedName(), column.name(), theirs)
                      : wayToAnotherTable(ours)));
    }
  }

  private static String wayToAnotherTable(Relation.SourceTable ours) {
    return "change it back, or move the views over \"%s\" to a table of a new source and drop it"
        .formatted(ours.name());
  }

  /** Returns the marks as they are now, or throws what has happened that the stream cannot show. */
  TableMarks marksAfter(
      TableMarks before, Relation.SourceTable ours, UpstreamCatalog.TypeParts parts) {
    for (int i = 0; i < ours.columns().size(); i++) {
      int number = before.numbers().get(i);
      String column = ours.columns().get(i).name();
      Attribute now = find(each -> each.number == number).orElse(null);
      if (number != 0 && (now == null || !now.column.name().equals(column))) {
        throw problem(
            "has had its column \"%s\" dropped or renamed; give it that name again, or a new snapshot fills it with NULL, provided that no materialized view or sink reads it"
                .formatted(column));
      }
      if (now != null && now.column.type().isPadded() && !ours.columns().get(i).type().isPadded()) {
        // Release 0.6.0 has taken snapshots of such a column into text, with its padding.
        requireFit(now, ours.columns().get(i), ours);
      }
      if (now != null && now.type != before.types().get(i)) {
        requireFit(now, ours.columns().get(i), ours);
        throw problem("has had the type of its column \"%s\" altered".formatted(column));
      }
    }
    if (!publication.equals(before.publication())) {
      throw Queries.refusal(
          "publication \"%s\" was altered or dropped, and may have omitted changes"
              .formatted(publicationName));
    }
    if (Collections.disjoint(ways, before.ways())) {
      throw problem(
          "has left publication \"%s\", at least for a moment".formatted(publicationName));
    }
    requireFollowable(List.of());
    if (key != before.key()) {
      throw problem("has had its primary key dropped or replaced");
    }
    TableMarks now = marks(before.numbers(), before.types(), parts);
    if (now.fields() != before.fields()
        || hash(parts.labelVersions().stream().limit(before.labelCount())) != before.labels()) {
      throw problem("has a column whose enum or composite type was altered");
    }
    return now;
  }

  /**
   * Returns whether the stream may lack or misname changes, because of DDL that has been undone
   * since, or has kept each type. That leaves the same traces as some harmless DDL does.
   */
  boolean mayHaveHidden(TableMarks before, TableMarks now) {
    boolean isAltered = now.columnVersions() != before.columnVersions();
    // PostgreSQL keeps only a table that a publication names from being UNLOGGED.
    boolean mayHaveBeenUnlogged =
        mayBeRewrittenSince(before)
            && ways.stream()
                .noneMatch(way -> way.startsWith("table") && before.ways().contains(way));
    boolean mayHaveBeenPartition = isAltered && isViaRoot;
    boolean mayHaveLentName = isAltered && now.otherVersions() != before.otherVersions();
    // As by ALTER COLUMN ... TYPE ... USING. A new default and a TRUNCATE can look the same.
    boolean mayHaveBeenConverted = isAltered && mayBeRewrittenSince(before);
    return mayHaveBeenConverted || mayHaveBeenUnlogged || mayHaveBeenPartition || mayHaveLentName;
  }

  /** Returns whether it has a column again that its last copy has filled with NULL. */
  boolean hasRegainedColumn(TableMarks before, Relation.SourceTable ours) {
    return IntStream.range(0, ours.columns().size())
        .anyMatch(i -> before.numbers().get(i) == 0 && named(ours.columns().get(i)).isPresent());
  }

  /** TRUNCATE, VACUUM FULL and CLUSTER replace the file too, but keep the table of large values. */
  private boolean mayBeRewrittenSince(TableMarks before) {
    return file != before.file() && (toast == 0 || toast != before.toast());
  }

  private TableMarks marks(
      List<Integer> numbers, List<Long> types, UpstreamCatalog.TypeParts parts) {
    return new TableMarks(
        oid,
        file,
        toast,
        key,
        publication,
        ways,
        numbers,
        types,
        hash(versionsOf(each -> numbers.contains(each.number))),
        hash(Stream.concat(Stream.of(width), versionsOf(each -> !numbers.contains(each.number)))),
        hash(parts.fields().stream()),
        parts.labels().size(),
        hash(parts.labelVersions().stream()));
  }

  private Stream<Long> versionsOf(Predicate<Attribute> wanted) {
    return attributes.stream().filter(wanted).map(Attribute::version);
  }

  private static long hash(Stream<?> values) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    values.forEach(each -> hasher.putString(each.toString(), UTF_8).putByte((byte) 0));
    return hasher.hash().asLong();
  }

  private void requireFollowable(List<Attribute> wanted) {
    if (obstacle != null) {
      throw problem(obstacle);
    }
    if (ways.isEmpty()) {
      throw problem(
          "is not in publication \"%s\"; add it with ALTER PUBLICATION".formatted(publicationName));
    }
    for (Attribute each : wanted) {
      if (each.isGenerated) {
        throw problem(
            "has the generated column \"%s\", which the stream leaves out"
                .formatted(each.column.name()));
      }
    }
  }

  private Optional<Attribute> named(Column column) {
    return find(each -> each.column.name().equals(column.name()));
  }

  private Optional<Attribute> find(Predicate<Attribute> wanted) {
    return attributes.stream().filter(wanted).findAny();
  }

  SqlException problem(String what) {
    return Queries.refusal("PostgreSQL's table " + name + " " + what);
  }
}
