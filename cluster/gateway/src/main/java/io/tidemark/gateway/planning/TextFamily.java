package io.tidemark.gateway.planning;

import io.tidemark.sql.Fingerprint;
import io.tidemark.sql.Literals;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Texts that differ only in their constants. A constant becomes a parameter if it is compared with,
 * or once it has been seen to vary. The others stay, since the planner makes use of them.
 */
final class TextFamily {
  private static final long BYTES_PER_CONSTANT = 64;

  private final List<String> firstValues;
  private final BitSet lifted;
  private Fingerprint.Template template;

  TextFamily(Literals first, List<String> values) {
    firstValues = values;
    lifted = first.compared();
    template = first.lift(lifted).template();
  }

  /** Returns about how much memory it takes with its key, which is a second copy of the text. */
  long bytes() {
    return 2L * Character.BYTES * template.sql().length()
        + firstValues.stream().mapToLong(value -> BYTES_PER_CONSTANT + value.length()).sum();
  }

  /** Returns where the values that {@link #split} gives stand, as a {@link Lookalike} has it. */
  int[] startsIn(Literals member) {
    return lifted.stream().map(member::startOfPlainValue).toArray();
  }

  /** Splits a member of the family, given the values of all its constants. */
  Fingerprint split(Literals member, List<String> values) {
    List<String> parameters = new ArrayList<>(values.size());
    for (int i = 0; i < values.size(); i++) {
      if (lifted.get(i) || !values.get(i).equals(firstValues.get(i))) {
        lifted.set(i);
        parameters.add(values.get(i));
      }
    }
    if (parameters.size() > template.parameterTypes().size()) {
      template = member.lift(lifted).template();
    }
    return new Fingerprint(template, parameters);
  }
}
