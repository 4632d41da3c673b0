package io.tidemark.gateway.wire;

import io.tidemark.gateway.session.Setting;
import io.tidemark.gateway.session.Settings;
import io.tidemark.sql.syntax.Lexer;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a client asks for in a message before its session begins. */
sealed interface Startup {
  int VERSION_3_0 = 3 << 16;
  int CANCEL_CODE = 80877102;
  int SSL_CODE = 80877103;
  int GSS_CODE = 80877104;

  /** A request for TLS or GSSAPI. */
  record Encrypt(boolean tls) implements Startup {}

  /** A request to cancel another connection's statement. */
  record Cancel(long key) implements Startup {}

  /**
   * A request for a session.
   *
   * @param extensions the protocol's optional features that it names; none is supported
   */
  record Connect(
      int version, String user, String database, List<String> extensions, Settings settings)
      implements Startup {
    private static final Pattern OPTION =
        Pattern.compile("(?:-c\\s*|--)([\\w-]+)=((?:[^\\s\\\\]|\\\\.)*+)\\s*");

    private static Connect read(int version, Message message) {
      Map<String, String> fields = new LinkedHashMap<>();
      for (String name = message.string(); !name.isEmpty(); name = message.string()) {
        fields.put(name, message.string());
      }
      // CREATE USER has cut the name too.
      String user = Lexer.truncate(fields.getOrDefault("user", ""), 0);
      String database = fields.getOrDefault("database", "");
      List<String> extensions = new ArrayList<>();
      // As in PostgreSQL, a field of its own overrides an option.
      Settings settings =
          withOptions(Settings.DEFAULTS, fields.getOrDefault("options", "").strip());
      for (var field : fields.entrySet()) {
        switch (field.getKey()) {
          case "user", "database", "options" -> {}
          case String name when name.startsWith("_pq_.") -> extensions.add(name);
          case String name -> settings = settings.with(Setting.named(name), field.getValue());
        }
      }
      return new Connect(version, user, database.isEmpty() ? user : database, extensions, settings);
    }

    private static Settings withOptions(Settings settings, String options) {
      Settings result = settings;
      Matcher option = OPTION.matcher(options);
      for (int at = 0; at < options.length(); at = option.end()) {
        if (!option.region(at, options.length()).lookingAt()) {
          throw SqlException.unsupported("the connection option " + options.substring(at));
        }
        // A backslash makes the next character, such as a space, part of the value.
        String value = option.group(2).replaceAll("\\\\(.)", "$1");
        result = result.with(Setting.named(option.group(1).replace('-', '_')), value);
      }
      return result;
    }
  }

  static Startup read(Message message) {
    int code = message.int32();
    if (code == SSL_CODE || code == GSS_CODE) {
      return new Encrypt(code == SSL_CODE);
    }
    if (code == CANCEL_CODE) {
      return new Cancel(message.slice(Long.BYTES).readLong());
    }
    if (code >> 16 != VERSION_3_0 >> 16) {
      throw SqlException.unsupported("frontend protocol " + (code >>> 16));
    }
    return Connect.read(code, message);
  }
}
