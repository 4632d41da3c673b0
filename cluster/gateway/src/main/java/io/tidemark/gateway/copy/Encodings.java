package io.tidemark.gateway.copy;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;

/** The encodings of COPY data, by PostgreSQL's names. */
final class Encodings {
  private static final Map<String, String> JAVA_NAMES = javaNames();

  private Encodings() {}

  /** Ignores case and punctuation in the name, as PostgreSQL does. */
  static Charset named(String name) {
    String javaName = JAVA_NAMES.get(name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", ""));
    if (javaName == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "COPY does not know the encoding \"%s\"; use one such as UTF8, WIN1252 or LATIN1"
              .formatted(name));
    }
    return Charset.forName(javaName);
  }

  private static Map<String, String> javaNames() {
    Map<String, String> names = new HashMap<>();
    BiConsumer<String, String> add =
        (javaName, aliases) ->
            List.of(aliases.split(" ")).forEach(alias -> names.put(alias, javaName));
    // SQL_ASCII asks for no conversion.
    add.accept("UTF-8", "utf8 unicode sqlascii");
    int latin = 1;
    for (int part : List.of(1, 2, 3, 4, 9)) {
      add.accept("ISO-8859-" + part, "iso8859%d latin%d".formatted(part, latin++));
    }
    add.accept("ISO-8859-13", "iso885913 latin7");
    add.accept("ISO-8859-15", "iso885915 latin9");
    add.accept("ISO-8859-16", "iso885916 latin10");
    for (int part = 5; part <= 8; part++) {
      add.accept("ISO-8859-" + part, "iso8859" + part);
    }
    for (int page = 1250; page <= 1258; page++) {
      add.accept("windows-" + page, "win%d windows%d".formatted(page, page));
    }
    add.accept("IBM866", "win866 windows866");
    add.accept("x-windows-874", "win874 windows874");
    add.accept("KOI8-R", "koi8 koi8r");
    add.accept("KOI8-U", "koi8u");
    add.accept("windows-31j", "sjis shiftjis win932 windows932");
    add.accept("x-mswin-936", "gbk win936 windows936");
    add.accept("x-windows-949", "uhc win949 windows949");
    add.accept("EUC-KR", "euckr");
    add.accept("GB2312", "euccn");
    return Map.copyOf(names);
  }
}
