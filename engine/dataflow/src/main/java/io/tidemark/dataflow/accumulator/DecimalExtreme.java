package io.tidemark.dataflow.accumulator;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.Vector;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The minimum or maximum of numerics that are never retracted. Of equal values it keeps the one
 * with the smallest scale, whatever their order. A state is the group's tag and then its value.
 */
final class DecimalExtreme extends NumberAccumulator {
  private static final byte EMPTY = 0;
  private static final byte WIDE = 1;

  /** The tag of a value that fits a long is its scale plus this. */
  private static final byte FIRST_SCALE = 2;

  private final boolean maximum;
  private final Map<Integer, BigDecimal> wide = new HashMap<>();
  private long[] unscaled = {};
  private byte[] tags = {};

  DecimalExtreme(boolean maximum) {
    this.maximum = maximum;
  }

  @Override
  public void reserve(int groupCount) {
    unscaled = Scratch.atLeast(unscaled, groupCount);
    tags = Scratch.atLeast(tags, groupCount);
  }

  @Override
  public void clear(int groupCount) {
    Arrays.fill(tags, 0, groupCount, EMPTY);
    wide.clear();
  }

  @Override
  public void add(Selection rows, Vector argument) {
    DecimalVector values = (DecimalVector) argument;
    for (int i = 0; i < rows.count; i++) {
      int row = rows.rows[i];
      if (values.scales[row] == DecimalVector.WIDE) {
        offerWide(rows.groups[row], values.getOrStandIn(row));
      } else {
        offer(rows.groups[row], values.unscaled[row], values.scales[row] + FIRST_SCALE);
      }
    }
  }

  @Override
  int scaleOf(int group) {
    return switch (tags[group]) {
      case EMPTY -> NO_NUMBER;
      case WIDE -> WIDE_NUMBER;
      default -> tags[group] - FIRST_SCALE;
    };
  }

  @Override
  long digitsOf(int group) {
    return unscaled[group];
  }

  @Override
  void addNumber(int group, long digits, int scale, long rowCount) {
    offer(group, digits, scale + FIRST_SCALE);
  }

  private void offer(int group, long digits, int tag) {
    if (tags[group] == tag) {
      long old = unscaled[group];
      unscaled[group] = maximum ? Math.max(old, digits) : Math.min(old, digits);
    } else if (tags[group] == EMPTY
        || beats(BigDecimal.valueOf(digits, tag - FIRST_SCALE), valueOf(group))) {
      unscaled[group] = digits;
      tags[group] = (byte) tag;
    }
  }

  private void offerWide(int group, BigDecimal value) {
    if (tags[group] == EMPTY || beats(value, valueOf(group))) {
      BigDecimal old = wide.put(group, value);
      meter.accept(DecimalVector.bytesOf(value) - (old == null ? 0 : DecimalVector.bytesOf(old)));
      tags[group] = WIDE;
    }
  }

  private boolean beats(BigDecimal value, BigDecimal old) {
    int order = value.compareTo(old);
    return order == 0 ? value.scale() < old.scale() : (order > 0) == maximum;
  }

  private BigDecimal valueOf(int group) {
    return tags[group] == WIDE
        ? requireNonNull(wide.get(group))
        : BigDecimal.valueOf(unscaled[group], tags[group] - FIRST_SCALE);
  }

  @Override
  public void merge(StateReader in) {
    for (int i = mergeUsual(in, 0); i < in.count; i = mergeUsual(in, i + 1)) {
      int tag = (int) in.unsigned(i);
      if (tag >= FIRST_SCALE) {
        offer(in.groups[i], in.signed(i), tag);
      } else if (tag == WIDE) {
        offerWide(in.groups[i], in.decimal(i));
      }
    }
  }

  /**
   * Merges states for as long as they and their groups are empty or have one scale, and returns the
   * first other cursor. What is empty is hard to predict, so it is masked.
   */
  private int mergeUsual(StateReader in, int from) {
    byte[] data = in.data;
    int[] positions = in.positions;
    int[] groups = in.groups;
    long[] unscaled = this.unscaled;
    byte[] tags = this.tags;
    long flip = maximum ? 0 : -1;
    int i = from;
    for (int end = in.count; i < end; i++) {
      int at = positions[i];
      int group = groups[i];
      int tag = data[at] >> 1;
      int oldTag = tags[group];
      int present = -tag >> (Integer.SIZE - 1);
      int wasPresent = -oldTag >> (Integer.SIZE - 1);
      long word = Words.loadWithin(data, at + 1) | (~present & 1);
      int length = Varint.lengthIn(word);
      if (tag == WIDE || ((tag ^ oldTag) & present & wasPresent) != 0) {
        break;
      }
      long value = Varint.unzigzag(Varint.read(data, at + 1, word, length));
      long old = unscaled[group];
      long offered = old ^ ((old ^ value) & present);
      long held = offered ^ ((offered ^ old) & wasPresent);
      unscaled[group] = Math.max(offered ^ flip, held ^ flip) ^ flip;
      tags[group] = (byte) (tag | oldTag);
      positions[i] = at + 1 + (length & present);
    }
    return i;
  }

  @Override
  public void skip(StateReader in) {
    byte[] data = in.data;
    int[] positions = in.positions;
    for (int i = 0, end = in.count; i < end; i++) {
      int at = positions[i];
      int tag = data[at] >> 1;
      positions[i] = at + 1 + (Varint.length(data, at + 1) & ((WIDE - tag) >> (Integer.SIZE - 1)));
      if (tag == WIDE) {
        in.decimal(i);
      }
    }
  }

  @Override
  public void measure(StateWriter out) {
    out.needNumbers(2);
    wide.forEach(out::needDecimal);
  }

  @Override
  public void write(StateWriter out) {
    if (wide.isEmpty()) {
      writeUsual(out);
      return;
    }
    for (int group = 0; group < out.groupCount; group++) {
      out.unsigned(group, tags[group]);
      if (tags[group] >= FIRST_SCALE) {
        out.signed(group, unscaled[group]);
      } else if (tags[group] == WIDE) {
        out.decimal(group, valueOf(group));
      }
    }
  }

  private void writeUsual(StateWriter out) {
    byte[] data = out.data;
    int[] positions = out.positions;
    long[] unscaled = this.unscaled;
    byte[] tags = this.tags;
    for (int group = 0, end = out.groupCount; group < end; group++) {
      int at = positions[group] + 1;
      data[at - 1] = Varint.single(tags[group]);
      int length = Varint.write(data, at, Varint.zigzag(unscaled[group])) - at;
      positions[group] = at + (length & (-tags[group] >> (Integer.SIZE - 1)));
    }
  }

  @Override
  public void results(int groupCount, Vector out, FailureSink failures) {
    out.reset(groupCount);
    DecimalVector values = (DecimalVector) out;
    for (int group = 0; group < groupCount; group++) {
      if (tags[group] >= FIRST_SCALE) {
        values.set(group, unscaled[group], tags[group] - FIRST_SCALE);
      } else if (tags[group] == WIDE) {
        values.set(group, valueOf(group));
      } else {
        values.set(group, 0, 0);
        values.setNull(group);
      }
    }
  }
}
