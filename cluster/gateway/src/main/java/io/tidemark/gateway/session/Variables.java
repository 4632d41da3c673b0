package io.tidemark.gateway.session;

import org.jspecify.annotations.Nullable;

/** A session's settings, which change with its transactions as PostgreSQL's do. */
public final class Variables {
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
    if (!local && setting != Setting.TRANSACTION_READ_ONLY) {
      afterCommit = forNextTransaction(afterCommit.with(setting, next));
    }
    if (setting == Setting.TIME_ZONE) {
      current = current.withZoneChosen(value != null);
      afterCommit = local ? afterCommit : afterCommit.withZoneChosen(value != null);
    }
  }

  public void resetAll() {
    afterCommit = initial;
    current =
        initial.with(Setting.TRANSACTION_READ_ONLY, current.get(Setting.TRANSACTION_READ_ONLY));
  }

  private static Settings forNextTransaction(Settings settings) {
    return settings.with(
        Setting.TRANSACTION_READ_ONLY, settings.get(Setting.DEFAULT_TRANSACTION_READ_ONLY));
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
