package io.tidemark.connectors.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.types.BytesVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.JsonParser;
import io.tidemark.types.JsonWriter;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapKeyValueTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.VariantLogicalTypeAnnotation;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/** Puts the lists, maps and structs of one field together from its stored columns, as JSON. */
final class NestedValues {
  private static final int MOST_BYTES = 16 << 20;

  private final List<Leaf> leaves = new ArrayList<>();
  private final JulianDates julian;
  private final Node root;
  private final JsonWriter out = new JsonWriter(NestedValues::checkSize);
  private final BytesVector text = new BytesVector();
  private @Nullable SqlException misfit;

  /**
   * A part of the schema.
   *
   * @param definition the level at which it is there, and for a repeated one has an element
   * @param first the first of its leaves
   * @param end the leaf after its last
   */
  private record Node(
      Type type, int definition, int repetition, int first, int end, List<Node> children) {}

  private static final class Leaf {
    final LeafReader reader;
    final LeafType type;
    final Map<Integer, SqlException> misfits = new HashMap<>();

    /** The reader's block, decoded. */
    Vector values = new LongVector();

    Leaf(LeafReader reader, LeafType type) {
      this.reader = reader;
      this.type = type;
    }

    /** Returns the place of the next entry in the block. */
    int next() throws IOException {
      if (reader.at == reader.values.size) {
        misfits.clear();
        values = type.decode(reader.values, 0, reader.fill(), (row, e, _) -> misfits.put(row, e));
      }
      return reader.at;
    }
  }

  /** Takes the readers of the field's stored columns, in their order. */
  NestedValues(Type field, List<LeafReader> readers, JulianDates julian) throws IOException {
    this.julian = julian;
    root = nodeOf(field, 0, 0, readers);
  }

  private Node nodeOf(Type type, int outerDefinition, int outerRepetition, List<LeafReader> readers)
      throws IOException {
    int definition = outerDefinition + (type.isRepetition(Type.Repetition.REQUIRED) ? 0 : 1);
    int repetition = outerRepetition + (type.isRepetition(Type.Repetition.REPEATED) ? 1 : 0);
    int first = leaves.size();
    List<Node> children = new ArrayList<>();
    if (type.isPrimitive()) {
      leaves.add(new Leaf(readers.get(first), new LeafType(type.asPrimitiveType(), julian)));
    } else if (type.getLogicalTypeAnnotation() instanceof VariantLogicalTypeAnnotation) {
      throw new IOException(
          "its field %s is a VARIANT; write it as JSON".formatted(type.getName()));
    } else {
      for (Type child : type.asGroupType().getFields()) {
        children.add(nodeOf(child, definition, repetition, readers));
      }
    }
    return new Node(type, definition, repetition, first, leaves.size(), children);
  }

  private static void checkSize(long bytes) {
    if (bytes > MOST_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "one of its nested values takes over 16 MiB");
    }
  }

  /** Appends the next row's value, and returns why some part of it is no value at all, or null. */
  @Nullable SqlException addNext(BytesVector into) throws IOException {
    misfit = null;
    boolean isNull = root.type.isRepetition(Type.Repetition.OPTIONAL) && !isThere(root);
    writeField(root);
    byte[] json = out.take();
    if (isNull || misfit != null) {
      into.addNull();
    } else {
      into.add(json);
    }
    return misfit;
  }

  private boolean isThere(Node node) throws IOException {
    Leaf leaf = leaves.get(node.first);
    int entry = leaf.next();
    return leaf.reader.definitions[entry] >= node.definition;
  }

  /** What is not there has one entry in each of its leaves. */
  private void pass(Node node) throws IOException {
    for (Leaf leaf : leaves.subList(node.first, node.end)) {
      leaf.reader.at = leaf.next() + 1;
    }
  }

  private void writeField(Node node) throws IOException {
    if (node.type.isRepetition(Type.Repetition.REPEATED)) {
      writeEach(node, '[', this::writeValue, ']');
    } else if (isThere(node)) {
      writeValue(node);
    } else {
      pass(node);
      out.raw("null");
    }
  }

  private interface Element {
    void write(Node repeated) throws IOException;
  }

  private void writeEach(Node repeated, char open, Element element, char close) throws IOException {
    out.raw(open);
    if (isThere(repeated)) {
      Leaf leaf = leaves.get(repeated.first);
      element.write(repeated);
      while (leaf.reader.hasNext() && leaf.reader.repetitions[leaf.next()] == repeated.repetition) {
        out.raw(", ");
        element.write(repeated);
      }
    } else {
      pass(repeated);
    }
    out.raw(close);
  }

  private void writeValue(Node node) throws IOException {
    if (node.type.isPrimitive()) {
      writeLeaf(leaves.get(node.first));
      return;
    }
    Node inner = node.children.getFirst();
    boolean wraps = node.children.size() == 1 && inner.type.isRepetition(Type.Repetition.REPEATED);
    switch (node.type.getLogicalTypeAnnotation()) {
      case ListLogicalTypeAnnotation _ when wraps ->
          writeEach(
              inner,
              '[',
              isElement(inner.type, node.type.asGroupType())
                  ? this::writeValue
                  : each -> writeField(each.children.getFirst()),
              ']');
      case MapLogicalTypeAnnotation _, MapKeyValueTypeAnnotation _
          when wraps && inner.children.size() == 2 ->
          writeEach(inner, '{', this::writeEntry, '}');
      case null, default -> {
        for (Node child : node.children) {
          out.raw(child.first == inner.first ? "{" : ", ")
              .string(child.type.getName().getBytes(UTF_8))
              .raw(": ");
          writeField(child);
        }
        out.raw('}');
      }
    }
  }

  /** The format's rules for the lists of older writers, which have a level less. */
  private static boolean isElement(Type repeated, GroupType list) {
    return repeated.isPrimitive()
        || repeated.asGroupType().getFieldCount() > 1
        || repeated.asGroupType().getType(0).isRepetition(Type.Repetition.REPEATED)
        || repeated.getName().equals("array")
        || repeated.getName().equals(list.getName() + "_tuple");
  }

  private void writeEntry(Node entry) throws IOException {
    int start = out.size();
    writeField(entry.children.getFirst());
    if (out.bytes()[start] != '"') {
      byte[] key = Arrays.copyOfRange(out.bytes(), start, out.size());
      out.cutTo(start).string(key);
    }
    out.raw(": ");
    writeField(entry.children.getLast());
  }

  private void writeLeaf(Leaf leaf) throws IOException {
    int entry = leaf.next();
    leaf.reader.at++;
    if (leaf.values.isNull(entry)) {
      misfit = leaf.misfits.getOrDefault(entry, misfit);
      out.raw("null");
      return;
    }
    text.clear();
    TextFormat.format(leaf.type.type, leaf.values, entry, text);
    byte[] value = text.bytes(0);
    switch (leaf.type.type.kind()) {
      case BOOLEAN -> out.raw(value[0] == 't' ? "true" : "false");
      case INTEGER, BIGINT, NUMERIC -> out.raw(value, 0, value.length);
      case REAL, DOUBLE -> {
        boolean isFinite = Double.isFinite(((DoubleVector) leaf.values).values[entry]);
        var _ = isFinite ? out.raw(value, 0, value.length) : out.string(value);
      }
      case JSON -> {
        try {
          JsonParser.check(value, 0, value.length);
        } catch (SqlException e) {
          misfit = e;
        }
        out.raw(value, 0, value.length);
      }
      case TIMESTAMP, TIMESTAMPTZ ->
          out.string(
              new String(value, UTF_8)
                  .replaceFirst(" ", "T")
                  .replace("+00", "+00:00")
                  .getBytes(UTF_8));
      default -> out.string(value);
    }
  }
}
