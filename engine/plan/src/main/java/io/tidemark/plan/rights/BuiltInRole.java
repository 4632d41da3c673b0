package io.tidemark.plan.rights;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** The roles that every cluster has. They own nothing, and their members have one power each. */
public enum BuiltInRole {
  PG_READ_ALL_DATA(6181),
  PG_WRITE_ALL_DATA(6182),
  /** Sources and sinks make the nodes reach other systems. */
  PG_CREATE_SOURCE(9001),
  PG_CREATE_SINK(9002),
  /** A critical view slows its sources down for everybody. */
  PG_CREATE_CRITICAL_VIEW(9003),
  /** A backup copies everybody's rows. */
  PG_MANAGE_BACKUPS(9004);

  private final String sqlName = name().toLowerCase(Locale.ROOT);

  private final int oid;

  BuiltInRole(int oid) {
    this.oid = oid;
  }

  int oid() {
    return oid;
  }

  public String sqlName() {
    return sqlName;
  }

  public static Optional<BuiltInRole> named(String name) {
    return Stream.of(values()).filter(role -> role.sqlName.equals(name)).findFirst();
  }
}
