package io.tidemark.expression.function.kernel;

import java.util.function.Function;
import java.util.function.ToLongBiFunction;

/** Compiles a kernel's pattern or format, which mostly is the one that is still {@link Kept}. */
public final class LastPattern<V> {
  /** A format has at most one piece for each character. */
  private static final int PIECE_BYTES = 80;

  private final Function<String, V> compiler;
  private final ToLongBiFunction<String, V> bytes;
  private final Kept<Compiled<V>> last = new Kept<>();

  private record Compiled<V>(String source, V value) {}

  public LastPattern(Function<String, V> compiler, ToLongBiFunction<String, V> bytes) {
    this.compiler = compiler;
    this.bytes = bytes;
  }

  /** Returns one for formats that become a list of small pieces. */
  public static <V> LastPattern<V> ofFormats(Function<String, V> parser) {
    return new LastPattern<>(parser, (format, _) -> (long) PIECE_BYTES * format.length());
  }

  public V of(String source) {
    Compiled<V> known = last.get();
    if (known != null && known.source.equals(source)) {
      return known.value;
    }
    V value = compiler.apply(source);
    return last.set(new Compiled<>(source, value), bytes.applyAsLong(source, value)).value;
  }
}
