package io.tidemark.plan.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.types.SqlType;
import io.tidemark.types.codec.Hashing;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * The fields of an upsert for which its source had no column. They tell whether a column that is
 * added later would have had a value. Each takes four bytes: 31 bits of a hash of its name, and
 * whether it is null. A collision therefore makes a value unknown, and never wrong.
 */
public final class OtherFields {
  public static final OtherFields NONE = new OtherFields(new int[0]);

  /** Those of a record that may have had any field. */
  public static final OtherFields ANY = new OtherFields(new int[0]);

  /** More count as {@link #ANY}, so that their number takes one byte. */
  static final int MOST = 254;

  private static final int IS_NULL = 1;

  final int[] entries;

  /** Whether they have only their lower two bytes, as release 0.4.0 stored them. */
  final boolean areShort;

  /** The types for which a null among these fields may stand for a value. */
  final UnsentValues unsent;

  OtherFields(int[] entries) {
    this(entries, false, UnsentValues.NONE);
  }

  OtherFields(int[] entries, boolean areShort, UnsentValues unsent) {
    this.areShort = areShort;
    this.entries = entries;
    this.unsent = unsent;
  }

  /** Returns these as the fields of a change event, which is asked only if one of them is null. */
  public OtherFields ofChange(Supplier<UnsentValues> unsentByChange) {
    for (int entry : entries) {
      if ((entry & IS_NULL) != 0) {
        return new OtherFields(entries, areShort, unsentByChange.get());
      }
    }
    return this;
  }

  /** Returns whether a null among these fields is sure to be one, in a column of some type. */
  public boolean nullsAreReal(SqlType type) {
    return !unsent.include(type);
  }

  /** Collects the fields of one record. */
  public static final class Builder {
    private final int[] entries = new int[MOST + 1];
    private int size;

    public void add(String name, boolean isNull) {
      if (size <= MOST) {
        entries[size++] = hashOf(name) | (isNull ? IS_NULL : 0);
      }
    }

    /** Returns the fields, and begins again. */
    public OtherFields build() {
      OtherFields fields = size > MOST ? ANY : new OtherFields(Arrays.copyOf(entries, size));
      size = 0;
      return fields;
    }
  }

  /**
   * Returns one hash for all spellings that a column might match, such as {@code onHand} and {@code
   * ON_HAND}. It is stored, so it must never change.
   */
  public static int hashOf(String name) {
    byte[] bytes = folded(name).getBytes(UTF_8);
    return (int) (Hashing.hash(bytes, 0, bytes.length) & ~IS_NULL);
  }

  /** Returns what those spellings have in common. */
  public static String folded(String name) {
    StringBuilder folded = new StringBuilder();
    for (int at = 0; at < name.length(); at = name.offsetByCodePoints(at, 1)) {
      int letter = name.codePointAt(at);
      if (Character.isLetterOrDigit(letter)) {
        folded.appendCodePoint(Character.toLowerCase(Character.toUpperCase(letter)));
      }
    }
    return folded.toString();
  }

  /** Returns whether there may be a field whose name has a hash, perhaps leaving nulls aside. */
  public boolean mayInclude(int whole, boolean unlessNull) {
    int hash = areShort ? whole & Character.MAX_VALUE : whole;
    for (int entry : entries) {
      if (entry == hash || (!unlessNull && entry == (hash | IS_NULL))) {
        return true;
      }
    }
    return equals(ANY);
  }
}
