package io.tidemark.sql.bind;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.tidemark.sql.grammar.SqlParser.ModifierContext;
import io.tidemark.sql.grammar.SqlParser.ModifiersContext;
import io.tidemark.sql.grammar.SqlParser.TypeContext;
import io.tidemark.sql.grammar.SqlParser.TypeNameContext;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.TypeNames;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds the names of types. */
public final class TypeBinder {
  private static final int MAX_NUMERIC_PRECISION = 1000;
  private static final int MAX_VARCHAR_LENGTH = 10_485_760;

  /** Padding is added on output, where no limit of memory counts it. */
  private static final int MAX_CHAR_LENGTH = 2000;

  private static final int REAL_BITS = 24;
  private static final int DOUBLE_BITS = 53;

  private static final Set<String> OTHER_POSTGRES_TYPES =
      Set.copyOf(
          Splitter.on(' ')
              .splitToList(
                  """
                  bigserial bit box bpchar char cidr circle daterange inet int4range \
                  int8range jsonpath line lseg macaddr money name nchar numrange oid \
                  path pg_lsn point polygon record regclass regnamespace regproc regtype serial \
                  serial2 serial4 serial8 smallserial timetz tsquery tsrange tstzrange \
                  tsvector varbit xid xml\
                  """));

  private TypeBinder() {}

  public static SqlType bind(TypeContext type) {
    SqlType element =
        type.typeName() != null
            ? bind(type.typeName())
            : bind(type.name().getText(), type.modifiers());
    if (type.dimensions.isEmpty() && type.array == null) {
      return element;
    } else if (element.isPadded()) {
      throw SqlException.unsupported("the type char(n)[]");
    }
    return SqlType.arrayOf(element);
  }

  public static SqlType bind(TypeNameContext type) {
    String word = type.word.getText();
    if (word.startsWith("char") && type.varying == null && type.modifiers() == null) {
      // Only in a literal such as char 'abc' does the length stay open.
      return type.getParent() instanceof TypeContext ? SqlType.character(1) : bind("bpchar", null);
    }
    boolean zoned = type.zone != null && type.zone.getText().equals("with");
    String name =
        switch (word) {
          case "double" -> "float8";
          case "char", "character" -> type.varying == null ? "bpchar" : "varchar";
          default -> zoned ? word + "tz" : word;
        };
    return bind(name, type.modifiers());
  }

  public static SqlType bind(String name, @Nullable ModifiersContext written) {
    SqlType type =
        TypeNames.find(name)
            .or(() ->
                Optional.of(SqlType.TRIMMED).filter(_ -> name.equals("bpchar") && written != null))
            .orElseThrow(() ->
                OTHER_POSTGRES_TYPES.contains(name)
                    ? SqlException.unsupported("the type " + name)
                    : Errors.of(SqlState.UNDEFINED_OBJECT, "type \"%s\" does not exist", name));
    if (written == null) {
      return type;
    }
    List<Integer> modifiers = written.modifier().stream().map(TypeBinder::modifier).toList();
    int first = modifiers.getFirst();
    if (modifiers.size() > (type.kind() == SqlType.Kind.NUMERIC ? 2 : 1)) {
      throw Errors.of(SqlState.INVALID_PARAMETER_VALUE, "invalid type modifier for %s", name);
    }
    if (name.equals("float")) {
      return within(first, DOUBLE_BITS, "precision for type float") <= REAL_BITS
          ? SqlType.REAL
          : type;
    }
    return switch (type.kind()) {
      case NUMERIC -> numeric(first, modifiers.size() == 2 ? modifiers.getLast() : 0);
      case VARCHAR ->
          type.isPadded()
              ? character(first)
              : type.withPrecision(within(first, MAX_VARCHAR_LENGTH, "length for type varchar"));
      case TIME, TIMESTAMP, TIMESTAMPTZ -> {
        if (first < 0) {
          throw Errors.of(
              SqlState.INVALID_PARAMETER_VALUE, "the precision of a %s must not be negative", name);
        }
        yield first < Timestamps.FRACTION_DIGITS ? type.withPrecision(first) : type;
      }
      case INTERVAL -> {
        if (first < Timestamps.FRACTION_DIGITS) {
          throw SqlException.unsupported(name + " with a precision below 6");
        }
        yield type;
      }
      default -> throw Errors.syntax("type modifier is not allowed for type \"" + name + "\"");
    };
  }

  private static SqlType character(int length) {
    if (within(length, MAX_VARCHAR_LENGTH, "length for type char") > MAX_CHAR_LENGTH) {
      throw SqlException.unsupported("char(n) with a length above " + MAX_CHAR_LENGTH);
    }
    return SqlType.character(length);
  }

  private static SqlType numeric(int precision, int scale) {
    within(precision, MAX_NUMERIC_PRECISION, "NUMERIC precision");
    if (scale < 0 || scale > precision) {
      throw SqlException.unsupported("a NUMERIC scale below 0 or above the precision");
    }
    return SqlType.numeric(precision, scale);
  }

  private static int within(int value, int most, String what) {
    if (value < 1 || value > most) {
      throw Errors.of(SqlState.INVALID_PARAMETER_VALUE, "%s must be between 1 and %d", what, most);
    }
    return value;
  }

  private static int modifier(ModifierContext modifier) {
    Integer value = Ints.tryParse(modifier.getText());
    if (value == null) {
      throw Errors.syntax("invalid type modifier " + modifier.getText());
    }
    return value;
  }
}
