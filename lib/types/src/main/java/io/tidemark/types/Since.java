package io.tidemark.types;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Adds a field, variant or constant to a message so that earlier builds can still work with this
 * one.
 *
 * <p>Such a field must be {@code @Nullable}. While it is null it takes no bytes, and it is null if
 * an earlier build has sent or relayed the message. Earlier builds skip it in a message, but refuse
 * it in CBOR, as they refuse a new variant or constant anywhere. Use those only once the upgrade is
 * finalized.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD, ElementType.METHOD})
public @interface Since {
  /**
   * The cluster version that added it. This decides its tag, so it never changes after a release.
   */
  int value();
}
