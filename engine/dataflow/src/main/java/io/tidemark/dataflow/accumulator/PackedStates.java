package io.tidemark.dataflow.accumulator;

import static io.tidemark.storage.ValueEditor.MAX_WORDS;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.plan.AggregateCall;
import io.tidemark.storage.ValueEditor;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The packed form of an aggregate's stored states: bit fields in one to seven words, to which rows
 * are added where the store has them. Each state tells its own form, so one table holds any mix.
 *
 * <p>A general state starts with a varint. A packed one starts with the two-byte varint of a number
 * under 128, which nothing writes, and so has seven bits to spare there. Strings of bytes follow,
 * and then numbers. Each field has its least width and a share of the rest, so a state that
 * outgrows a field takes more words. All this is a stored format, the fields' constants included.
 */
public final class PackedStates {
  /** The number of words of a group that must have the general form. */
  static final int UNFIT = MAX_WORDS + 1;

  private static final long MARK_MASK = 0xfe03;
  private static final long MARK = 0x0002;
  private static final int FIRST_SPARE_BIT = 2;
  private static final int END_OF_SPARE_BITS = 9;
  private static final int HEADER_BITS = 16;

  private final List<PackedAccumulator> parts;
  private final ValueEditor.Format format;
  private final StateReader reader = new StateReader();
  private int[] words = {};

  private PackedStates(List<PackedAccumulator> parts, int leastWords) {
    this.parts = parts;
    format = new ValueEditor.Format(MARK_MASK, MARK, leastWords);
  }

  /** Returns the packed form of these calls' accumulators, or null if they have none. */
  public static @Nullable PackedStates of(
      Accumulator[] accumulators,
      List<AggregateCall> calls,
      List<SqlType> inputTypes,
      boolean retractable) {
    List<PackedAccumulator> parts = new ArrayList<>();
    List<BitField> fields = new ArrayList<>();
    for (int state = 0; state < accumulators.length; state++) {
      PackedAccumulator part =
          partOf(accumulators[state], calls.get(state), inputTypes, retractable);
      if (part == null) {
        return null;
      }
      parts.add(part);
      fields.addAll(part.fields());
    }
    int leastWords = layOut(fields);
    return parts.isEmpty() || leastWords > MAX_WORDS ? null : new PackedStates(parts, leastWords);
  }

  private static @Nullable PackedAccumulator partOf(
      Accumulator accumulator, AggregateCall call, List<SqlType> inputTypes, boolean retractable) {
    if (accumulator instanceof Count counts) {
      return new PackedCount(counts);
    }
    SqlType type = inputTypes.get(call.argument());
    SqlType.Kind kind = type.kind();
    return switch (accumulator) {
      case ExactSum sums when retractable ->
          new PackedRetractableSum(sums, kind == SqlType.Kind.NUMERIC);
      case ExactSum sums -> new PackedSum(sums, kind == SqlType.Kind.NUMERIC);
      case LongExtreme _, DecimalExtreme _ ->
          new PackedExtreme(
              (NumberAccumulator) accumulator, kind, call.function() == AggregateCall.Function.MAX);
      case DistinctIntegers sets -> new PackedSet(sets, new LongVector());
      case DistinctCount sets
          when !retractable && (kind == SqlType.Kind.TEXT || kind == SqlType.Kind.VARCHAR) ->
          new PackedSet(sets, new BytesVector());
      default -> null;
    };
  }

  /** Places the fields in states of each length that holds them, and returns the least. */
  private static int layOut(List<BitField> fields) {
    List<BitField> body = new ArrayList<>();
    int spareBit = FIRST_SPARE_BIT;
    int leastBits = HEADER_BITS;
    int weights = 0;
    for (BitField field : fields) {
      if (spareBit + field.mostBits <= END_OF_SPARE_BITS) {
        for (int length = 1; length <= MAX_WORDS; length++) {
          field.place(length, spareBit, field.mostBits);
        }
        spareBit += field.mostBits;
      } else {
        body.add(field);
        leastBits += field.leastBits;
        weights += field.weight;
      }
    }

    body.sort(Comparator.comparing(field -> !field.isBytes()));
    int leastWords = Math.ceilDiv(leastBits, Long.SIZE);
    for (int length = leastWords; length <= MAX_WORDS; length++) {
      int next = HEADER_BITS;
      for (BitField field : body) {
        int share = (length * Long.SIZE - leastBits) * field.weight / Math.max(1, weights);
        int bits = Math.min(field.mostBits, field.leastBits + share);
        bits -= field.isBytes() ? bits % Byte.SIZE : 0;
        field.place(length, next, bits);
        next += bits;
      }
    }
    return leastWords;
  }

  public ValueEditor.Format format() {
    return format;
  }

  /** Returns a reader of some accumulators' results, or null if one has to be loaded for that. */
  public @Nullable PackedResults resultsOf(BitSet wanted) {
    return wanted.stream().allMatch(state -> parts.get(state) instanceof PackedResults.Fields)
        ? new PackedResults(parts, format)
        : null;
  }

  public boolean isPacked(BytesVector states, int row) {
    return !states.nulls[row]
        && format.matches(Words.load(states.data, states.starts[row]), states.lengths[row]);
  }

  /** See {@link PackedAccumulator#addInPlace}. */
  public void addInPlace(int state, long[] cells, Selection rows, Vector argument) {
    parts.get(state).addInPlace(cells, rows, argument);
  }

  /** Takes the packed states out of a reader, and adds them to their groups. */
  public void merge(StateReader states) {
    if (states.moveTo(reader, format)) {
      parts.forEach(part -> part.merge(reader));
    }
  }

  /** Takes the packed states out of a reader, and loads them into some accumulators. */
  public void load(StateReader states, BitSet wanted) {
    if (states.moveTo(reader, format)) {
      for (int state = wanted.nextSetBit(0); state >= 0; state = wanted.nextSetBit(state + 1)) {
        parts.get(state).load(reader);
      }
    }
  }

  /** Finds which of the chosen groups can be packed, and returns whether all groups will be. */
  public boolean measure(int groupCount, IntPredicate chosen) {
    words = Scratch.atLeast(words, groupCount);
    for (int group = 0; group < groupCount; group++) {
      words[group] = chosen.test(group) ? format.newWords() : UNFIT;
    }
    if (countUnfit(groupCount) == groupCount) {
      return false;
    }
    parts.forEach(part -> part.measure(words, groupCount));
    return countUnfit(groupCount) == 0;
  }

  private int countUnfit(int groupCount) {
    int count = 0;
    for (int group = 0; group < groupCount; group++) {
      count += words[group] / UNFIT;
    }
    return count;
  }

  /** Sets the rows of the groups that {@link #measure} has found fit. */
  public void write(BytesVector states) {
    for (int group = 0; group < states.size; group++) {
      if (words[group] != UNFIT) {
        int length = words[group] * Long.BYTES;
        states.reserveBytes(length + Words.SLACK);
        Arrays.fill(states.data, states.used, states.used + length, (byte) 0);
        Words.store(states.data, states.used, MARK);
        for (PackedAccumulator part : parts) {
          part.write(group, states.data, BitField.spot(states.used, words[group]));
        }
        states.take(group, length);
      }
    }
  }
}
