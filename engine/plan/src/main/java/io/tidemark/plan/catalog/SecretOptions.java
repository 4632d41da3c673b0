package io.tidemark.plan.catalog;

import io.tidemark.plan.rights.User;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The options of sources, sinks and backups whose values no continuous backup may hold. */
public final class SecretOptions {
  /** It goes by words, so that a new option is secret unless it is named otherwise. */
  private static final Pattern SECRET_NAME =
      Pattern.compile(".*(password|secret).*|.*token|ssl_key");

  private static final Pattern URL_WITH_LOGIN = Pattern.compile("://[^/]*@");

  /** Stands in for a value. No SQL text can hold it. */
  private static final String LEFT_OUT = "\0";

  private SecretOptions() {}

  /**
   * Returns a catalog without its secrets, and without its builds, whose statements may hold more.
   */
  public static Catalog leaveOut(Catalog catalog) {
    return new WithoutSecrets().applyTo(catalog).asVersion(catalog.version());
  }

  private static final class WithoutSecrets implements CatalogRewrite {
    @Override
    public Relation relation(Relation relation) {
      return switch (relation) {
        case Relation.Source source -> source.withOptions(leaveOut(source.options()));
        case Relation.View view -> view.withOptions(leaveOut(view.options()));
        case Relation.Table _,
            Relation.SourceTable _,
            Relation.PlainView _,
            Relation.SqlFunction _,
            Relation.Virtual _ ->
            relation;
      };
    }

    /**
     * Only a verifier of its password is stored, without which it could not log in after a restore.
     */
    @Override
    public User user(User user) {
      return user;
    }

    @Override
    public BackupDefinition backup(BackupDefinition backup) {
      return backup.withOptions(leaveOut(backup.options()));
    }
  }

  /** Returns those of some options that are no secrets. */
  public static Map<String, String> others(Map<String, String> options) {
    Map<String, String> kept = leaveOut(options);
    kept.values().removeIf(LEFT_OUT::equals);
    return kept;
  }

  private static Map<String, String> leaveOut(Map<String, String> options) {
    Map<String, String> kept = new TreeMap<>(options);
    kept.replaceAll((name, value) ->
        SECRET_NAME.matcher(name).matches() || URL_WITH_LOGIN.matcher(value).find()
            ? LEFT_OUT
            : value);
    return kept;
  }

  /** Says which of a restored object's options must be set before it can work, if any. */
  public static Optional<String> missingFrom(Map<String, String> options) {
    // A source does not wait for its archive.
    return missingAmong(options, name -> !name.startsWith("archive"));
  }

  static boolean isLeftOut(String value) {
    return value.equals(LEFT_OUT);
  }

  static Optional<String> missingAmong(Map<String, String> options, Predicate<String> names) {
    return options.keySet().stream()
        .filter(name -> names.test(name) && LEFT_OUT.equals(options.get(name)))
        .sorted()
        .reduce((some, next) -> some + " and " + next)
        .map("the backup has left out its %s; give that again with ALTER ... SET"::formatted);
  }
}
