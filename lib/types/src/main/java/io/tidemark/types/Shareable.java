package io.tidemark.types;

import java.util.HashMap;
import java.util.Map;

/**
 * A value whose equal copies become one object when they are decoded together. A nested call of a
 * function stands for thousands of copies of its argument, which would otherwise fill the heap.
 */
public interface Shareable {
  /** The values of one message or file. */
  final class Pool {
    private final Map<Object, Object> known = new HashMap<>();

    /** Returns the first value that was equal to this one, if it can be shared. */
    public Object share(Object value) {
      return value instanceof Shareable ? known.computeIfAbsent(value, first -> first) : value;
    }
  }
}
