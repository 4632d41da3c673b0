package io.tidemark.dataflow.schedule;

import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.Expr;
import io.tidemark.plan.source.WantedColumns.Field;
import io.tidemark.plan.source.WantedColumns.Path;
import io.tidemark.types.BytesVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has a source's reader decode the constant paths that views take into its jsonb columns. Each use
 * of one becomes {@code coalesce(the path's column, the same use)}, so a reader may leave any event
 * to the view, errors included. No stored state depends on this.
 */
final class PathPushdown {
  private final List<SqlType> eventTypes;
  private final List<Path> paths = new ArrayList<>();

  /** The columns whose documents are needed anyway. */
  private final BitSet whole;

  /**
   * Takes the pipelines of all edges that start at the source's events, and the columns to leave
   * whole.
   */
  PathPushdown(List<Pipeline> pipelines, BitSet whole) {
    this.whole = whole;
    eventTypes = pipelines.getFirst().inputTypes();
    for (Pipeline pipeline : pipelines) {
      Pipeline.Step first = pipeline.steps().getFirst();
      Stream.concat(first.conditions().stream(), first.outputs().stream()).forEach(this::collect);
    }
    paths.removeIf(path -> whole.get(path.column()));
  }

  /** Returns what a pipeline reads of its input, as narrowly as its constant paths show. */
  static Stream<Field> fieldsRead(Pipeline pipeline) {
    Pipeline.Step first = pipeline.steps().getFirst();
    return Stream.concat(first.conditions().stream(), first.outputs().stream())
        .flatMap(PathPushdown::fieldsIn);
  }

  private static Stream<Field> fieldsIn(Expr expr) {
    Path path = pathOf(expr);
    if (path != null) {
      return Stream.of(new Field(path.column(), path.names()));
    }
    return expr instanceof Expr.ColumnRef(int column, _)
        ? Stream.of(new Field(column, List.of()))
        : expr.children().stream().flatMap(PathPushdown::fieldsIn);
  }

  List<Path> paths() {
    return List.copyOf(paths);
  }

  /** Returns the same pipeline over events that have a column for each path. */
  Pipeline rewrite(Pipeline pipeline) {
    if (paths.isEmpty()) {
      return pipeline;
    }
    List<Pipeline.Step> steps = new ArrayList<>(pipeline.steps());
    Pipeline.Step first = steps.getFirst();
    steps.set(
        0,
        new Pipeline.Step(
            Expr.map(first.conditions(), this::rewrite), Expr.map(first.outputs(), this::rewrite)));
    return new Pipeline(
        Stream.concat(eventTypes.stream(), paths.stream().map(Path::type)).toList(),
        List.copyOf(steps));
  }

  private Expr rewrite(Expr expr) {
    Path path = pathOf(expr);
    int index = path == null ? -1 : paths.indexOf(path);
    if (index < 0) {
      return expr.mapChildren(this::rewrite);
    }
    Expr decoded = new Expr.ColumnRef(eventTypes.size() + index, expr.type());
    return new Expr.Call("coalesce", List.of(decoded, expr), expr.type());
  }

  private void collect(Expr expr) {
    Path path = pathOf(expr);
    if (path == null) {
      expr.children().forEach(this::collect);
    } else if (path.names().isEmpty()) {
      whole.set(path.column());
    } else if (!paths.contains(path)) {
      add(path);
    }
  }

  /** A field that is cast to several types is decoded as text. Other overlaps need the document. */
  private void add(Path path) {
    for (int i = 0; i < paths.size(); i++) {
      Path other = paths.get(i);
      int shared = Math.min(path.names().size(), other.names().size());
      if (other.column() == path.column()
          && other.names().subList(0, shared).equals(path.names().subList(0, shared))) {
        if (other.names().equals(path.names()) && !isDocument(path) && !isDocument(other)) {
          paths.set(i, new Path(path.column(), path.names(), SqlType.TEXT));
        } else {
          whole.set(path.column());
        }
        return;
      }
    }
    paths.add(path);
  }

  private static boolean isDocument(Path path) {
    return path.type().equals(SqlType.JSONB);
  }

  private static @Nullable Path pathOf(Expr expr) {
    return switch (expr) {
      case Expr.ColumnRef(int column, SqlType type) when type.equals(SqlType.JSONB) ->
          new Path(column, List.of(), type);
      case Expr.Cast(Expr.Call text, SqlType type)
          when text.type().equals(SqlType.TEXT)
              && type.element() == null
              && !type.equals(SqlType.JSONB)
              && !type.equals(SqlType.JSON) -> {
        Path path = pathOf(text);
        yield path == null ? null : new Path(path.column(), path.names(), type);
      }
      case Expr.Call call
          when List.of("->", "->>", "#>", "#>>", "[]").contains(call.function()) -> {
        List<String> names = namesIn(call.arguments().getLast());
        Path start = names.isEmpty() ? null : pathOf(call.arguments().getFirst());
        yield start == null
            ? null
            : new Path(
                start.column(),
                Stream.concat(start.names().stream(), names.stream()).toList(),
                call.type());
      }
      default -> null;
    };
  }

  /** Returns the names in a constant text or array of texts, or none for anything else. */
  static List<String> namesIn(Expr step) {
    if (!(step instanceof Expr.Literal(String text, SqlType type)) || text == null) {
      return List.of();
    } else if (!SqlType.TEXT.equals(type.element())) {
      return type.equals(SqlType.TEXT) ? List.of(text) : List.of();
    }
    BytesVector names = (BytesVector) ((ObjectVector) TextFormat.parse(type, text)).values[0];
    return names.hasNulls
        ? List.of()
        : IntStream.range(0, names.size).mapToObj(names::text).toList();
  }
}
