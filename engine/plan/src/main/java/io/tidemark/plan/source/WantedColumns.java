package io.tidemark.plan.source;

import io.tidemark.types.SqlType;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What views read of a source's events. Each path is a further column, after the source's own.
 *
 * <p>A reader has two ways to deliver a jsonb column that has paths. It gives the document, and
 * NULL for its paths. Or it gives all their values, and NULL for the document, which it then never
 * builds.
 *
 * @param fields what events must not lose in silence
 * @param ofBuilds those of them that the views read which are being built
 */
public record WantedColumns(
    BitSet columns, List<Path> paths, Set<Field> fields, Set<Field> ofBuilds) {
  /** A column, or with names what lies at that path inside it. */
  public record Field(int column, List<String> names) {}

  /**
   * A field inside a jsonb column. No path is the start of another.
   *
   * @param type jsonb for the field itself, or else the type that its text is cast to
   */
  public record Path(int column, List<String> names, SqlType type) {}

  public WantedColumns(BitSet columns) {
    this(columns, List.of());
  }

  /** Takes all of each column as read. */
  public WantedColumns(BitSet columns, List<Path> paths) {
    this(columns, paths, whole(columns), Set.of());
  }

  public static Set<Field> whole(BitSet columns) {
    return columns.stream()
        .mapToObj(column -> new Field(column, List.of()))
        .collect(Collectors.toSet());
  }

  /** Returns what a live reader needs, which does not change when a build ends. */
  public WantedColumns live() {
    return new WantedColumns(columns, paths, fields, Set.of());
  }

  /** Returns what a replay needs. The other views have had its events. */
  public WantedColumns replayed() {
    return new WantedColumns(columns, paths, ofBuilds, Set.of());
  }
}
