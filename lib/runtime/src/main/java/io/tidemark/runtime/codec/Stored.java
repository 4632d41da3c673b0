package io.tidemark.runtime.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a type that {@link Codec} writes to disk. Its {@link Schema}, with all that it contains, is
 * a stored format, which later releases may only add to.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Stored {
  /** The format's name in the checked-in schema. */
  String value();
}
