package io.tidemark.plan.access;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.plan.rights.User;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The value of {@code search_path}: the schemas in which bare names are looked up. */
public record SearchPath(List<String> names) {
  public static final String DEFAULT = "\"$user\", public";

  private static final Pattern ITEM =
      Pattern.compile("\\s*(?:\"((?:[^\"]|\"\")*)\"|([^\\s\",]+))\\s*(?:,(?!\\s*$)|$)");

  /** Reads names between commas. Those without quotes are folded to lower case. */
  public static SearchPath parse(String text) {
    List<String> names = new ArrayList<>();
    Matcher item = ITEM.matcher(text);
    for (int at = 0; at < text.length() && !text.isBlank(); at = item.end()) {
      if (!item.region(at, text.length()).lookingAt()) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid value for parameter \"search_path\": \"%s\"".formatted(text));
      }
      names.add(
          item.group(1) == null
              ? item.group(2).toLowerCase(Locale.ROOT)
              : item.group(1).replace("\"\"", "\""));
    }
    return new SearchPath(List.copyOf(names));
  }

  /**
   * Returns those of a catalog's schemas on the path that a role may use.
   *
   * @param now the newest catalog, which has the rights to those that still exist
   */
  public List<String> in(Catalog catalog, Catalog now, String role) {
    List<String> found = new ArrayList<>(2);
    for (String written : names) {
      String name = written.equals("$user") ? role : written;
      // The schema that has the built-in user's name is not that user's.
      if (catalog.access().schemas().containsKey(name)
          && !found.contains(name)
          && (!name.equals(User.BUILT_IN) || name.equals(written))
          && (role.equals(User.BUILT_IN)
              || Rights.of(now.access().schemas().containsKey(name) ? now : catalog, role)
                  .hasOnSchema(Privilege.USAGE, name))) {
        found.add(name);
      }
    }
    return found;
  }
}
