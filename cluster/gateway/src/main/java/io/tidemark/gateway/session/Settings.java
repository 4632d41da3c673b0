package io.tidemark.gateway.session;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.plan.access.SearchPath;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.rights.User;
import io.tidemark.types.text.Zone;
import java.time.Duration;
import java.util.EnumMap;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The values of all variables. Immutable, so that a transaction rolls back by keeping the old. */
public final class Settings {
  public static final Settings DEFAULTS = new Settings(new EnumMap<>(Setting.class), false);

  private final EnumMap<Setting, String> changed;
  private final OptionalLong readEpoch;
  private final Duration maxStaleness;
  private final boolean allowsSkew;
  private final Duration statementTimeout;
  private final Duration lockTimeout;
  private final Duration idleInTransactionTimeout;
  private final Zone zone;
  private final SearchPath searchPath;
  private final @Nullable String role;
  private final boolean zoneIsChosen;

  private Settings(EnumMap<Setting, String> changed, boolean zoneIsChosen) {
    this.changed = changed;
    this.zoneIsChosen = zoneIsChosen;
    String epoch = get(Setting.READ_EPOCH);
    readEpoch = epoch.isEmpty() ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(epoch));
    maxStaleness = Setting.duration(get(Setting.MAX_STALENESS));
    allowsSkew = get(Setting.SKEW).equals("allow");
    statementTimeout = Setting.duration(get(Setting.STATEMENT_TIMEOUT));
    lockTimeout = Setting.duration(get(Setting.LOCK_TIMEOUT));
    idleInTransactionTimeout = Setting.duration(get(Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT));
    zone = Zone.named(get(Setting.TIME_ZONE));
    searchPath = SearchPath.parse(get(Setting.SEARCH_PATH));
    role = get(Setting.ROLE).equals(Setting.ROLE.defaultValue()) ? null : get(Setting.ROLE);
  }

  public String get(Setting setting) {
    return changed.getOrDefault(setting, setting.defaultValue());
  }

  /**
   * Returns what SHOW says. The schema tidemark is not its namesake's own, and tools that read
   * {@code $user} in that user's path would list the system tables.
   */
  public String shown(Setting setting) {
    return setting == Setting.SEARCH_PATH
            && !changed.containsKey(setting)
            && requireNonNullElse(role, sessionUser()).equals(User.BUILT_IN)
        ? QualifiedName.PUBLIC
        : get(setting);
  }

  /** Returns the settings with one changed, or refuses the value. */
  public Settings with(Setting setting, String value) {
    return withAccepted(setting, setting.accept(value));
  }

  Settings withAccepted(Setting setting, String accepted) {
    if (accepted.equals(get(setting))) {
      return this;
    }
    EnumMap<Setting, String> next = new EnumMap<>(changed);
    next.put(setting, accepted);
    return new Settings(next, zoneIsChosen);
  }

  Settings withZoneChosen(boolean chosen) {
    return new Settings(changed, chosen);
  }

  /** Returns whether a statement has set the zone. A driver sends its machine's at the login. */
  boolean isZoneChosen() {
    return zoneIsChosen;
  }

  public Zone zone() {
    return zone;
  }

  public SearchPath searchPath() {
    return searchPath;
  }

  /** Returns the role that SET ROLE has chosen. */
  public @Nullable String role() {
    return role;
  }

  /**
   * Returns the settings of a user's session, with its own path unless the client has asked for
   * one.
   */
  public Settings forUser(User user) {
    Settings own = withAccepted(Setting.SESSION_AUTHORIZATION, user.name());
    return user.searchPath() == null || changed.containsKey(Setting.SEARCH_PATH)
        ? own
        : own.withAccepted(Setting.SEARCH_PATH, user.searchPath());
  }

  /** Returns {@code session_user}. */
  public String sessionUser() {
    return get(Setting.SESSION_AUTHORIZATION);
  }

  /** Returns the settings with the user and the role of others. */
  Settings withRolesOf(Settings other) {
    return with(Setting.SESSION_AUTHORIZATION, other.sessionUser())
        .with(Setting.ROLE, other.get(Setting.ROLE));
  }

  public OptionalLong readEpoch() {
    return readEpoch;
  }

  /** Returns zero for no limit. */
  public Duration maxStaleness() {
    return maxStaleness;
  }

  public boolean allowsSkew() {
    return allowsSkew;
  }

  /** Returns zero for no limit. */
  public Duration statementTimeout() {
    return statementTimeout;
  }

  /** Returns zero for no limit. */
  public Duration lockTimeout() {
    return lockTimeout;
  }

  /** Returns zero for no limit. */
  public Duration idleInTransactionTimeout() {
    return idleInTransactionTimeout;
  }
}
