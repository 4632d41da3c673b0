package io.tidemark.expression.function.text;

import static io.tidemark.types.SqlType.TEXT;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.expression.function.kernel.Coercions;
import io.tidemark.expression.function.kernel.LastPattern;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.Identifiers;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The function {@code format}. It keeps the pieces of the last pattern. */
final class TextFormatter implements Arguments.Formula {
  private static final Pattern SPECIFIER =
      Pattern.compile(
          "%%|%(?:(?<position>\\d{1,9})\\$)?(?<left>-*+)"
              + "(?:(?<width>\\d{1,9})|(?<star>\\*)(?:(?<from>\\d{1,9})\\$)?)?(?<type>[sIL]?)");

  /**
   * A text and the argument after it.
   *
   * @param widthArgument the argument that has the width, or 0
   */
  private record Piece(
      String before, int argument, char type, int width, int widthArgument, boolean left) {}

  private record Format(List<Piece> pieces, String end) {}

  private final List<SqlType> types;
  private final LastPattern<Format> formats = LastPattern.ofFormats(this::parse);

  private TextFormatter(List<SqlType> types) {
    this.types = types;
  }

  static @Nullable Overload resolve(List<SqlType> given) {
    if (given.isEmpty() || !Coercions.allows(given.getFirst(), TEXT, CastContext.IMPLICIT)) {
      return null;
    }
    List<SqlType> types =
        given.stream().map(type -> type.equals(SqlType.UNKNOWN) ? TEXT : type).toList();
    return new Overload(types, TEXT, false, () -> Arguments.kernel(new TextFormatter(types)));
  }

  @Override
  public @Nullable String apply(Arguments a) {
    if (a.isNull(0)) {
      return null;
    }
    Format format = formats.of(a.text(0));
    StringBuilder text = new StringBuilder();
    for (Piece piece : format.pieces) {
      String value = convert(piece.type, textOf(a, piece.argument));
      String given = piece.widthArgument == 0 ? null : textOf(a, piece.widthArgument);
      long width =
          given == null
              ? piece.width
              : ((LongVector) TextFormat.parse(SqlType.INTEGER, given)).values[0];
      long missing = Math.max(0, Math.abs(width) - value.codePointCount(0, value.length()));
      a.checkLength(text.length() + value.length() + missing);
      int after = (width < 0 || piece.left) ? (int) missing : 0;
      text.append(piece.before).repeat(' ', (int) missing - after).append(value).repeat(' ', after);
    }
    return text.append(format.end).toString();
  }

  private @Nullable String textOf(Arguments a, int argument) {
    return TextFormat.format(types.get(argument), a.vector(argument), a.row());
  }

  private Format parse(String wanted) {
    List<Piece> found = new ArrayList<>();
    StringBuilder plain = new StringBuilder();
    int last = 0;
    Matcher specifier = SPECIFIER.matcher(wanted);
    while (specifier.find()) {
      String type = specifier.group("type");
      specifier.appendReplacement(plain, type == null ? "%" : "");
      if (type == null) {
        continue;
      } else if (type.isEmpty()) {
        throw Quoting.invalid("unrecognized format() type specifier");
      }
      int widthArgument = specifier.group("star") == null ? 0 : next(specifier.group("from"), last);
      last = next(specifier.group("position"), widthArgument == 0 ? last : widthArgument);
      found.add(
          new Piece(
              plain.toString(),
              last,
              type.charAt(0),
              specifier.group("width") == null ? 0 : Integer.parseInt(specifier.group("width")),
              widthArgument,
              !specifier.group("left").isEmpty()));
      plain.setLength(0);
    }
    return new Format(found, specifier.appendTail(plain).toString());
  }

  private int next(@Nullable String position, int last) {
    int next = position == null ? last + 1 : Integer.parseInt(position);
    if (next == 0 || next >= types.size()) {
      throw Quoting.invalid("format() has no argument " + next);
    }
    return next;
  }

  private static String convert(char type, @Nullable String value) {
    if (type == 'L') {
      return Quoting.literal(value);
    } else if (value != null) {
      return type == 'I' ? Identifiers.quoted(value) : value;
    } else if (type == 'I') {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
    }
    return "";
  }
}
