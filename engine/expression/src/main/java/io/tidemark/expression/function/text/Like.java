package io.tidemark.expression.function.text;

import static io.tidemark.types.SqlType.BOOLEAN;
import static io.tidemark.types.SqlType.TEXT;

import io.tidemark.expression.function.kernel.ByteSlice;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Kept;
import io.tidemark.expression.function.kernel.Kernel;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.expression.function.kernel.RowLimits;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Utf8;
import io.tidemark.types.Vector;
import io.tidemark.types.WorkLimit;
import io.tidemark.types.codec.RowOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** LIKE and ILIKE, matched on UTF-8 bytes within a row's limit of steps. */
public final class Like implements Kernel.Limited {
  private static final int ANY_ONE = -1;
  private static final int ANY_RUN = -2;
  private static final int DANGLING_ESCAPE = -3;

  private static final int STEPS_PER_CHECK = 1 << 16;

  private final boolean ignoresCase;
  private final boolean negated;

  private final Kept<Compiled> last = new Kept<>();
  private long uncheckedSteps;

  /** A pattern and its escape, which mostly are constants, and the bytes and wildcards in it. */
  private static final class Compiled {
    final BytesVector source = new BytesVector();
    final int[] tokens;

    Compiled(int[] tokens) {
      this.tokens = tokens;
    }
  }

  private Like(boolean ignoresCase, boolean negated) {
    this.ignoresCase = ignoresCase;
    this.negated = negated;
  }

  public static void register(FunctionRegistry registry) {
    for (String name : List.of("like", "not like", "ilike", "not ilike")) {
      boolean ignoresCase = name.endsWith("ilike");
      boolean negated = name.startsWith("not");
      Supplier<Kernel> kernels = () -> new Like(ignoresCase, negated);
      registry.add(name, new Overload(List.of(TEXT, TEXT), BOOLEAN, true, kernels));
      registry.alias((negated ? "!" : "") + "~~" + (ignoresCase ? "*" : ""), name);
      registry.add(name, new Overload(List.of(TEXT, TEXT, TEXT), BOOLEAN, true, kernels));
    }
  }

  @Override
  public void apply(Vector[] arguments, int[] rows, int count, Vector result, RowLimits limits) {
    BytesVector texts = (BytesVector) arguments[0];
    Compiled pattern = last.get();
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      if (pattern == null || !isSource(pattern.source, arguments, row)) {
        pattern = compile(arguments, row);
      }
      int[] tokens = pattern.tokens;
      boolean matches =
          matches(
              tokens,
              texts.data,
              texts.starts[row],
              texts.starts[row] + texts.lengths[row],
              limits.steps((long) texts.lengths[row] + tokens.length));
      ((LongVector) result).values[row] = matches != negated ? 1 : 0;
      spend(texts.lengths[row] + tokens.length);
    }
  }

  private void spend(int steps) {
    uncheckedSteps += steps;
    if (uncheckedSteps > STEPS_PER_CHECK) {
      uncheckedSteps = 0;
      WorkLimit.current().check();
    }
  }

  private Compiled compile(Vector[] arguments, int row) {
    Compiled pattern =
        new Compiled(
            tokenize(
                ((BytesVector) arguments[1]).text(row),
                arguments.length > 2 ? ((BytesVector) arguments[2]).text(row) : "\\"));
    Arrays.stream(arguments).skip(1).forEach(argument -> pattern.source.addFrom(argument, row));
    return last.set(pattern, pattern.source.used + (long) Integer.BYTES * pattern.tokens.length);
  }

  private static boolean isSource(BytesVector source, Vector[] arguments, int row) {
    for (int i = 0; i < source.size; i++) {
      if (RowOrder.compareValues(source, i, arguments[i + 1], row) != 0) {
        return false;
      }
    }
    return true;
  }

  private int[] tokenize(String pattern, String escapeText) {
    if (escapeText.codePointCount(0, escapeText.length()) > 1) {
      throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string");
    }
    int escape = escapeText.codePoints().findFirst().orElse(-1);
    IntStream.Builder parsed = IntStream.builder();
    boolean escaped = false;
    for (int c : pattern.codePoints().toArray()) {
      if (escaped || (c != escape && c != '%' && c != '_')) {
        for (byte part : Character.toString(c).getBytes(StandardCharsets.UTF_8)) {
          parsed.add(fold(part));
        }
      } else if (c != escape) {
        parsed.add(c == '%' ? ANY_RUN : ANY_ONE);
      }
      escaped = !escaped && c == escape;
    }
    return (escaped ? parsed.add(DANGLING_ESCAPE) : parsed).build().toArray();
  }

  /** On a mismatch only the latest run needs to take one more character. */
  private boolean matches(int[] tokens, byte[] text, int from, int to, long steps) {
    int at = from;
    int token = 0;
    int afterRun = -1;
    int runEnd = from;
    while (at < to) {
      boolean more = token < tokens.length;
      if (more && tokens[token] == ANY_RUN) {
        afterRun = ++token;
        runEnd = nextCandidate(tokens, text, at, to, token);
        at = runEnd;
      } else if (more && (tokens[token] == ANY_ONE || tokens[token] == fold(text[at]))) {
        at = tokens[token++] == ANY_ONE ? Utf8.advance(text, at, to, 1) : at + 1;
      } else if (more && tokens[token] == DANGLING_ESCAPE) {
        throw new SqlException(
            SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
      } else if (afterRun < 0) {
        return false;
      } else {
        steps -= at - runEnd;
        if (steps < 0) {
          throw RowLimits.tooManySteps();
        }
        spend(at - runEnd);
        runEnd = nextCandidate(tokens, text, Utf8.advance(text, runEnd, to, 1), to, afterRun);
        at = runEnd;
        token = afterRun;
      }
    }
    while (token < tokens.length && tokens[token] == ANY_RUN) {
      token++;
    }
    return token == tokens.length;
  }

  /** Skips to where a token could match. */
  private int nextCandidate(int[] tokens, byte[] text, int at, int to, int token) {
    if (token == tokens.length) {
      return to;
    }
    return ignoresCase || tokens[token] < 0
        ? at
        : new ByteSlice(text, at, to).find((byte) tokens[token], at);
  }

  private int fold(byte part) {
    return ignoresCase ? TextFunctions.lower(part & 0xff) : part & 0xff;
  }
}
