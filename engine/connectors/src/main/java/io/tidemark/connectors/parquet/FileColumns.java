package io.tidemark.connectors.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.FieldMatcher;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.schema.Type;

/** Where each of some columns comes from in one file: a field, a folder's name, or its default. */
public final class FileColumns {
  private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

  final ParquetInput file;
  final RowShape shape;

  /** For each column, its place among the file's fields, or -1. */
  final int[] fields;

  /** For each column that is no field, the text that a folder gives it. */
  private final Map<Integer, String> folders = new HashMap<>();

  /** Matches the names as JSON's are. It fails if the file has none of the columns. */
  public FileColumns(ParquetInput file, RowShape shape) {
    this.file = file;
    this.shape = shape;
    FieldMatcher matcher = new FieldMatcher(shape.columns(), DecodingRules.DEFAULT);
    List<String> names = file.schema().getFields().stream().map(Type::getName).toList();
    fields = match(matcher, names);
    if (IntStream.of(fields).allMatch(field -> field < 0)) {
      throw ObjectStoreFailure.unreadable(
          "%s has none of the columns; its own are %s"
              .formatted(file.url, names.stream().limit(20).collect(Collectors.joining(", "))));
    }
    List<String[]> pairs =
        valuedFolders(file.url).stream().map(folder -> folder.split("=", 2)).toList();
    int[] given = match(matcher, pairs.stream().map(pair -> unescaped(pair[0])).toList());
    for (int column = 0; column < given.length; column++) {
      if (given[column] >= 0) {
        folders.put(column, unescaped(pairs.get(given[column])[1]));
      }
    }
  }

  /** Returns the folders of a file's path that can give a column its value. */
  public static List<String> valuedFolders(String path) {
    return Stream.of(path.substring(0, path.lastIndexOf('/') + 1).split("/", -1))
        .filter(folder -> folder.contains("="))
        .toList();
  }

  /**
   * Returns its flat fields that fill no column, in types that no writer's habits change. Names
   * that begin with {@code _} are a writer's own, such as the index of pandas.
   */
  public List<Column> spareFields() {
    FieldMatcher matcher = new FieldMatcher(shape.columns(), DecodingRules.DEFAULT);
    return file.schema().getFields().stream()
        .filter(field -> field.isPrimitive() && !field.isRepetition(Type.Repetition.REPEATED))
        .filter(field -> !field.getName().startsWith("_") && matcher.find(field.getName()) == null)
        .map(field -> {
          SqlType type = new LeafType(field.asPrimitiveType(), file.julianDates()).type;
          return new Column(
              field.getName(),
              switch (type.kind()) {
                case INTEGER -> SqlType.BIGINT;
                case TIMESTAMP -> SqlType.TIMESTAMPTZ;
                default -> type;
              });
        })
        .toList();
  }

  public long heapBytes() {
    return file.heapBytes();
  }

  /** Of equal matches, the last wins. */
  private int[] match(FieldMatcher matcher, List<String> names) {
    int[] places = new int[shape.columns().size()];
    Arrays.fill(places, -1);
    Map<Integer, FieldMatcher.Likeness> best = new HashMap<>();
    for (int place = 0; place < names.size(); place++) {
      FieldMatcher.Found found = matcher.find(names.get(place));
      if (found != null
          && found.likeness().compareTo(best.getOrDefault(found.column(), found.likeness())) >= 0) {
        best.put(found.column(), found.likeness());
        places[found.column()] = place;
      }
    }
    return places;
  }

  /** A plus stands for itself, and so does a percent sign that begins no escape. */
  private static String unescaped(String text) {
    return URLDecoder.decode(
        text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
  }

  /** Returns, as a vector of one row, what all rows have in a column that is no field. */
  Vector constant(int column, Misfits misfits) {
    String text = folders.get(column);
    if (text == null) {
      return shape.defaults().get(column);
    }
    BytesVector value = new BytesVector();
    if (text.equals(HIVE_NULL) || (text.equals("NULL") && file.writer().startsWith("DuckDB"))) {
      value.addNull();
    } else {
      value.add(text);
    }
    return fitting(SqlType.TEXT, false, column).apply(value, misfits);
  }

  boolean isFromFolder(int column) {
    return folders.containsKey(column);
  }

  Type typeOf(int column) {
    return file.schema().getType(fields[column]);
  }

  boolean isFlat(int column) {
    return typeOf(column).isPrimitive() && !typeOf(column).isRepetition(Type.Repetition.REPEATED);
  }

  LeafType leafType(int column) {
    return new LeafType(typeOf(column).asPrimitiveType(), file.julianDates());
  }

  /** Returns the places of a field's stored columns. */
  int[] leavesOf(int column) {
    List<String[]> paths = file.schema().getPaths();
    return IntStream.range(0, paths.size())
        .filter(leaf -> paths.get(leaf)[0].equals(typeOf(column).getName()))
        .toArray();
  }

  Fitting fitting(SqlType from, boolean isNested, int column) {
    Column to = shape.columns().get(column);
    return new Fitting(from, isNested, to.type(), shape.parser().of(to.name(), false));
  }
}
