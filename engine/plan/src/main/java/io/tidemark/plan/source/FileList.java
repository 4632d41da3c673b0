package io.tidemark.plan.source;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The files that a source has found, which give its offsets their meaning. Only its connector can
 * unpack them. The versions of a list share the parts that they have in common.
 *
 * @param first the only part in what release 0.6.0 stored
 */
public record FileList(@JsonProperty("packed") Part first, List<Part> more) {
  private static final Part UNCHANGED = new Part(new byte[0]);
  private static final Interner<Part> SHARED = Interners.newWeakInterner();

  /** Some files in a row. */
  public record Part(@JsonValue byte[] packed) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Part {}

    @Override
    public boolean equals(Object other) {
      return other instanceof Part part && Arrays.equals(packed, part.packed);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(packed);
    }
  }

  public FileList {
    first = SHARED.intern(first);
    more = more.stream().map(SHARED::intern).toList();
  }

  /** Takes at least one part. */
  public static FileList of(List<Part> parts) {
    return new FileList(parts.getFirst(), parts.subList(1, parts.size()));
  }

  public List<Part> parts() {
    return Stream.concat(Stream.of(first), more.stream()).toList();
  }

  /** Returns it with empty parts for those that an earlier list has in the same places. */
  public FileList since(FileList earlier) {
    return combined(earlier, (part, old) -> part.equals(old) ? UNCHANGED : part);
  }

  /** Undoes {@link #since}. */
  public FileList after(FileList earlier) {
    return combined(earlier, (part, old) -> part.equals(UNCHANGED) ? old : part);
  }

  private FileList combined(FileList earlier, BinaryOperator<Part> choose) {
    List<Part> parts = new ArrayList<>(parts());
    List<Part> old = earlier.parts();
    for (int i = 0; i < Math.min(parts.size(), old.size()); i++) {
      parts.set(i, choose.apply(parts.get(i), old.get(i)));
    }
    return of(parts);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof FileList list && first.equals(list.first) && more.equals(list.more);
  }

  @Override
  public int hashCode() {
    return more.size();
  }
}
