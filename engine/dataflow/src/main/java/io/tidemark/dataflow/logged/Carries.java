package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.dataflow.window.Prefix;
import io.tidemark.plan.WindowCall;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import io.tidemark.types.codec.Varints;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes and reads what the rows that a partition has dropped add to its running totals. Such a
 * <i>carry</i> looks like a row: a key, the time 0, and as its rest a numeric for each total.
 */
final class Carries {
  private static final byte[] NO_TIME = {Varints.small(0)};

  private final Arrivals arrivals;
  private final Measures measures;
  private final List<Measures.Measure> totals;
  private final RowList list;
  private final RowCodec codec;
  private final Vector[] values;
  private final BytesVector keys = new BytesVector();
  private final BytesVector rests = new BytesVector();
  private final BytesVector whole = new BytesVector();
  private final StringList taken = new StringList();

  Carries(Shape shape, Arrivals arrivals) {
    this.arrivals = arrivals;
    measures = shape.measures;
    totals = shape.measures.running();
    list = shape.newList();
    codec = RowCodec.of(Collections.nCopies(totals.size(), SqlType.NUMERIC));
    values = Batch.vectorsOf(codec.types());
  }

  /** Adds a list's carry, and returns whether it has one. */
  boolean add(RowList from, int[] scales) {
    if (!measures.hasCarry(from)) {
      return false;
    }
    from.appendTo(keys, 0, RowList.NO_REST);
    for (int i = 0; i < values.length; i++) {
      totals.get(i).appendTotal(from, from.head - 1, scales, (DecimalVector) values[i]);
    }
    return true;
  }

  void add(Prefix prefix) {
    keys.addWritten(
        keys.append(
            keys.append(0, prefix.partition(), 0, prefix.partition().length), NO_TIME, 0, 1));
    ((DecimalVector) values[0]).add(prefix.rows(), 0);
    for (int i = 1; i < values.length; i++) {
      BigDecimal total = prefix.totals().get(meaningOf(totals.get(i)));
      if (total == null) {
        values[i].addNull();
      } else {
        ((DecimalVector) values[i]).add(total);
      }
    }
  }

  private static Prefix.Meaning meaningOf(Measures.Measure measure) {
    return new Prefix.Meaning(
        measure.kind() == Measures.Kind.SUM ? WindowCall.Function.SUM : WindowCall.Function.COUNT,
        measure.column());
  }

  /** Returns what has been added, and forgets it. */
  StringList take() {
    taken.clear();
    if (keys.size > 0) {
      rests.clear();
      codec.encode(values, null, keys.size, rests);
      for (int row = 0; row < keys.size; row++) {
        whole.clear();
        Words.appendJoined(whole, keys, row, rests.data, rests.starts[row], rests.lengths[row]);
        taken.add(whole, 0);
      }
      clear();
    }
    return taken;
  }

  void clear() {
    keys.clear();
    for (Vector total : values) {
      total.clear();
    }
  }

  private void decode(BytesVector carries) {
    var _ = arrivals.read(carries);
    clear();
    codec.decodeAt(
        carries.data, Arrays.copyOf(arrivals.restStarts, carries.size), carries.size, values);
  }

  /** Adds carries to their lists, and returns whether all totals could be held. */
  boolean restore(WindowIndex index, BytesVector carries) {
    decode(carries);
    arrivals.locate(index, true);
    boolean fit = true;
    for (int row = 0; row < carries.size && fit; row++) {
      list.open(arrivals.blocks[arrivals.groups[row]]);
      for (int i = 0; i < values.length; i++) {
        fit &=
            values[i].isNull(row)
                || totals.get(i).addTotal(list, (DecimalVector) values[i], row, index.scales);
      }
    }
    clear();
    return fit;
  }

  List<Prefix> toPrefixes(BytesVector carries) {
    decode(carries);
    List<Prefix> prefixes = new ArrayList<>();
    for (int row = 0; row < carries.size; row++) {
      Map<Prefix.Meaning, BigDecimal> sums = new HashMap<>();
      for (int i = 1; i < values.length; i++) {
        if (!values[i].isNull(row)) {
          sums.put(meaningOf(totals.get(i)), ((DecimalVector) values[i]).getOrStandIn(row));
        }
      }
      int keyEnd = arrivals.restStarts[row] - NO_TIME.length;
      prefixes.add(
          new Prefix(
              Arrays.copyOfRange(carries.data, carries.starts[row], keyEnd),
              ((DecimalVector) values[0]).unscaled[row],
              sums));
    }
    clear();
    return prefixes;
  }
}
