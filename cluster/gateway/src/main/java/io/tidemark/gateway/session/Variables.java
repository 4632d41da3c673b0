package io.tidemark.gateway.session;

import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.types.SqlException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A session's settings, which change with its transactions as PostgreSQL's do. */
public final class Variables {
  private static final String SERIALIZABLE = "serializable";

  private final Settings initial;
  private Settings committed;

  /** What the transaction leaves behind, which is without its local changes. */
  private Settings afterCommit;

  private Settings current;

  Variables(Settings atLogin) {
    initial = forNextTransaction(atLogin);
    committed = initial;
    afterCommit = initial;
    current = initial;
  }

  public Settings current() {
    return current;
  }

  public boolean isReadOnly() {
    return current.get(Setting.TRANSACTION_READ_ONLY).equals("on");
  }

  /** Sets a variable, or with a null value gives it the one that it had at the session's start. */
  public void set(Setting setting, @Nullable String value, boolean local) {
    String next = value == null ? initial.get(setting) : value;
    current = current.with(setting, next);
    if (!local) {
      afterCommit = forNextTransaction(afterCommit.with(setting, next));
    }
    if (setting == Setting.SESSION_AUTHORIZATION) {
      set(Setting.ROLE, Setting.ROLE.defaultValue(), local);
    }
    if (setting == Setting.TIME_ZONE) {
      current = current.withZoneChosen(value != null);
      afterCommit = local ? afterCommit : afterCommit.withZoneChosen(value != null);
    }
  }

  /** Sets the modes of this transaction, or of those that follow it. */
  public void set(SessionStatement.Modes modes, boolean byDefault) {
    if (modes.readOnly() != null) {
      set(
          byDefault ? Setting.DEFAULT_TRANSACTION_READ_ONLY : Setting.TRANSACTION_READ_ONLY,
          modes.readOnly() ? "on" : "off",
          !byDefault);
    }
    if (modes.isolation() != null) {
      Setting level =
          byDefault ? Setting.DEFAULT_TRANSACTION_ISOLATION : Setting.TRANSACTION_ISOLATION;
      // Only the modes can ask for SERIALIZABLE, since they say READ ONLY with it.
      String value =
          modes.isolation().equals(SERIALIZABLE) ? SERIALIZABLE : level.accept(modes.isolation());
      current = current.withAccepted(level, value);
      afterCommit = forNextTransaction(afterCommit.withAccepted(level, value));
    }
  }

  /** Refuses to let this transaction or the next one write while it is to be serializable. */
  public void requireIsolation() {
    for (Settings settings : List.of(current, afterCommit)) {
      if (settings.get(Setting.TRANSACTION_ISOLATION).equals(SERIALIZABLE)
          && settings.get(Setting.TRANSACTION_READ_ONLY).equals("off")) {
        throw SqlException.unsupported("SERIALIZABLE in a transaction that is not READ ONLY");
      }
    }
  }

  /** As in PostgreSQL, this leaves the user and the role. */
  public void resetAll() {
    afterCommit = initial.withRolesOf(afterCommit);
    current =
        initial
            .withRolesOf(current)
            .with(Setting.TRANSACTION_READ_ONLY, current.get(Setting.TRANSACTION_READ_ONLY))
            .withAccepted(
                Setting.TRANSACTION_ISOLATION, current.get(Setting.TRANSACTION_ISOLATION));
  }

  private static Settings forNextTransaction(Settings settings) {
    return settings
        .with(Setting.TRANSACTION_READ_ONLY, settings.get(Setting.DEFAULT_TRANSACTION_READ_ONLY))
        .withAccepted(
            Setting.TRANSACTION_ISOLATION, settings.get(Setting.DEFAULT_TRANSACTION_ISOLATION));
  }

  void commit() {
    committed = afterCommit;
    current = afterCommit;
  }

  void rollBack() {
    afterCommit = committed;
    current = committed;
  }
}
