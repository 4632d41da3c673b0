package io.tidemark.expression.function.text;

import static io.tidemark.types.SqlType.BOOLEAN;
import static io.tidemark.types.SqlType.BYTEA;
import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.TEXT;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.ByteSlice;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Kernel;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** The common functions of text, which work on its UTF-8 bytes and make no strings. */
public final class TextSlices {
  private static final List<SqlType> ONE = List.of(TEXT);
  private static final List<SqlType> TWO = List.of(TEXT, TEXT);
  private static final List<SqlType> TEXT_AND_COUNT = List.of(TEXT, INTEGER);
  private static final ByteSlice SPACE = new ByteSlice(new byte[] {' '}, 0, 1);

  private TextSlices() {}

  public static void register(FunctionRegistry registry) {
    addNumber(registry, "length", ONE, a -> a.slice(0).characters());
    registry.alias("char_length", "length");
    registry.alias("character_length", "length");
    addNumber(registry, "length", List.of(BYTEA), a -> a.slice(0).length());
    addNumber(registry, "octet_length", ONE, a -> a.slice(0).length());
    addNumber(registry, "octet_length", List.of(BYTEA), a -> a.slice(0).length());
    addNumber(registry, "strpos", TWO, a -> position(a.slice(0), a.slice(1)));
    addNumber(registry, "position", TWO, a -> position(a.slice(1), a.slice(0)));
    registry.add(
        "starts_with",
        TWO,
        BOOLEAN,
        Arguments.longKernel(a -> a.slice(0).has(a.slice(1), a.slice(0).from()) ? 1 : 0));
    registry.add("upper", ONE, TEXT, changingCase('a'));
    registry.add("lower", ONE, TEXT, changingCase('A'));
    registry.add(
        "replace",
        List.of(TEXT, TEXT, TEXT),
        TEXT,
        Arguments.textKernel((a, out) -> replace(a, out)));
    registerCuts(registry);
  }

  private static void registerCuts(FunctionRegistry registry) {
    addCut(
        registry,
        "split_part",
        List.of(TEXT, TEXT, INTEGER),
        a -> splitPart(a.slice(0), a.slice(1), a.integer(2)));
    addCut(
        registry, "substr", TEXT_AND_COUNT, a -> a.slice(0).cut(a.integer(1) - 1, Long.MAX_VALUE));
    addCut(
        registry,
        "substr",
        List.of(TEXT, INTEGER, INTEGER),
        a -> substring(a.slice(0), a.integer(1), a.integer(2)));
    registry.alias("substring", "substr");
    for (List<SqlType> parameters : List.of(TWO, List.of(TEXT, TEXT, TEXT))) {
      registry.add(
          "substring",
          parameters.size() == 2
              ? RegularExpressions.substring(false)
              : Overload.refused("substring with a SIMILAR pattern", parameters));
    }
    addCut(
        registry,
        "left",
        TEXT_AND_COUNT,
        a -> a.slice(0).cut(0, a.integer(1) + (a.integer(1) < 0 ? a.slice(0).characters() : 0)));
    addCut(
        registry,
        "right",
        TEXT_AND_COUNT,
        a ->
            a.slice(0)
                .cut(
                    (a.integer(1) < 0 ? 0 : a.slice(0).characters()) - a.integer(1),
                    Long.MAX_VALUE));
    for (String name : List.of("btrim", "ltrim", "rtrim")) {
      boolean leading = !name.equals("rtrim");
      boolean trailing = !name.equals("ltrim");
      addCut(registry, name, ONE, a -> trim(a.slice(0), SPACE, leading, trailing));
      addCut(
          registry,
          name,
          TWO,
          a -> {
            a.limits().checkSearches(a.slice(0).length(), a.slice(1).length());
            return trim(a.slice(0), a.slice(1), leading, trailing);
          });
    }
  }

  private static void addNumber(
      FunctionRegistry registry,
      String name,
      List<SqlType> parameters,
      ToLongFunction<Arguments> formula) {
    registry.add(name, parameters, INTEGER, Arguments.longKernel(formula));
  }

  private static void addCut(
      FunctionRegistry registry,
      String name,
      List<SqlType> parameters,
      Function<Arguments, ByteSlice> cut) {
    registry.add(
        name, parameters, TEXT, Arguments.textKernel((a, out) -> cut.apply(a).appendTo(out, 0)));
  }

  /** In the collation C only ASCII letters have a case. */
  private static Kernel changingCase(char firstLetter) {
    return Arguments.textKernel((a, out) -> {
      int length = a.slice(0).appendTo(out, 0);
      byte[] data = out.data;
      for (int at = out.used, end = at + length; at < end; at++) {
        int letter = data[at] - firstLetter;
        data[at] =
            (byte) (data[at] ^ ((~(letter | ('z' - 'a' - letter)) >> Byte.SIZE) & ('a' - 'A')));
      }
      return length;
    });
  }

  private static int position(ByteSlice text, ByteSlice needle) {
    int at = text.find(needle, text.from());
    return at < 0 ? 0 : text.between(text.from(), at).characters() + 1;
  }

  private static int replace(Arguments row, BytesVector out) {
    ByteSlice text = row.slice(0);
    ByteSlice old = row.slice(1);
    ByteSlice replacement = row.slice(2);
    int length = 0;
    int at = text.from();
    for (int found = old.length() == 0 ? -1 : text.find(old, at);
        found >= 0;
        found = text.find(old, at)) {
      if (replacement.length() > old.length()) {
        row.checkLength((long) length + found - at + replacement.length());
      }
      length = replacement.appendTo(out, text.between(at, found).appendTo(out, length));
      at = found + old.length();
    }
    return text.between(at, text.to()).appendTo(out, length);
  }

  private static ByteSlice splitPart(ByteSlice text, ByteSlice separator, long place) {
    if (place == 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    long before = place > 0 ? place - 1 : place + partCount(text, separator);
    int start = text.from();
    int end = endOfPart(text, separator, start);
    for (; before > 0 && end < text.to(); before--) {
      start = end + separator.length();
      end = endOfPart(text, separator, start);
    }
    return text.between(start, before == 0 ? end : start);
  }

  private static int partCount(ByteSlice text, ByteSlice separator) {
    int count = 1;
    for (int end = endOfPart(text, separator, text.from()); end < text.to(); count++) {
      end = endOfPart(text, separator, end + separator.length());
    }
    return count;
  }

  private static int endOfPart(ByteSlice text, ByteSlice separator, int start) {
    int found = separator.length() == 0 ? -1 : text.find(separator, start);
    return found < 0 ? text.to() : found;
  }

  private static ByteSlice substring(ByteSlice text, long start, long length) {
    if (length < 0) {
      throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    return text.cut(start - 1, start - 1 + length);
  }

  private static ByteSlice trim(
      ByteSlice text, ByteSlice unwanted, boolean leading, boolean trailing) {
    ByteSlice rest = text;
    while (leading && rest.length() > 0 && unwanted.find(rest.cut(0, 1), unwanted.from()) >= 0) {
      rest = rest.cut(1, Long.MAX_VALUE);
    }
    while (trailing && rest.length() > 0 && unwanted.find(rest.last(), unwanted.from()) >= 0) {
      rest = rest.between(rest.from(), rest.last().from());
    }
    return rest;
  }
}
