package io.tidemark.plan.access;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.Actor;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code tidemark.audit_log}. It is made of names and keywords alone, so that it holds no
 * secret.
 *
 * @param user who had logged in, or tried to. It is null for a name that no role has, since people
 *     type passwords there too.
 * @param outcome {@link #DONE}, or else a SQLSTATE
 */
public record AuditEvent(
    long atMicros,
    @Nullable String user,
    String client,
    String action,
    String object,
    String outcome) {
  public static final String DONE = "ok";

  private static final int MAX_OBJECT_CHARS = 500;

  public AuditEvent {
    object =
        object.codePointCount(0, object.length()) > MAX_OBJECT_CHARS
            ? object.substring(0, object.offsetByCodePoints(0, MAX_OBJECT_CHARS - 1)) + "…"
            : object;
  }

  public static AuditEvent of(Actor actor, String action, String object, String outcome) {
    Actor.Origin origin = requireNonNull(actor.origin());
    return new AuditEvent(
        origin.atMicros(), actor.name(), origin.client(), action, object, outcome);
  }

  /** Returns the same user's event about something else. */
  public AuditEvent about(String otherAction, String otherObject) {
    return new AuditEvent(atMicros, user, client, otherAction, otherObject, outcome);
  }
}
