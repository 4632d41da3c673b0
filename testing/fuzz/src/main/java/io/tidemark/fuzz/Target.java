package io.tidemark.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The parsers under test. Each has a file of inputs: some seeds, and whatever once broke it. */
public enum Target {
  SQL,
  TEXT,
  BINARY,
  JSON,
  AVRO,
  COPY,
  BINARY_COPY,
  LOGIN,
  SESSION;

  /** Throws if the input gives anything but the right result or a clear error. */
  public void check(byte[] input) {
    if (input.length == 0) {
      return;
    }
    switch (this) {
      case SQL -> SqlTarget.check(input);
      case TEXT -> ValueTarget.checkText(input);
      case BINARY -> ValueTarget.checkBinary(input);
      case JSON -> JsonTarget.check(input);
      case AVRO -> AvroTarget.check(input);
      case COPY -> CopyTarget.check(input);
      case BINARY_COPY -> CopyTarget.checkBinary(input);
      case LOGIN -> WireTarget.checkLogin(input);
      case SESSION -> WireTarget.checkSession(input);
    }
  }

  /** Returns the kept inputs: one a line, with {@code %XX} for any byte. */
  public List<byte[]> inputs() {
    String file = name().toLowerCase(Locale.ROOT) + ".txt";
    try (InputStream in = requireNonNull(Target.class.getResourceAsStream(file), file)) {
      return new String(in.readAllBytes(), ISO_8859_1)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> URLDecoder.decode(line.replace("+", "%2B"), ISO_8859_1).getBytes(ISO_8859_1))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns an input as a line of those files. */
  static String spell(byte[] input) {
    StringBuilder line = new StringBuilder();
    for (byte b : input) {
      line.append(b < ' ' || b > '~' || b == '%' ? "%%%02X".formatted(b) : Character.toString(b));
    }
    return line.toString();
  }

  static String text(byte[] input, int from) {
    return new String(input, from, input.length - from, UTF_8);
  }

  static void expectEqual(String what, @Nullable Object expected, @Nullable Object found) {
    if (!Objects.equals(expected, found)) {
      throw new AssertionError("%s: expected <%s> but found <%s>".formatted(what, expected, found));
    }
  }
}
