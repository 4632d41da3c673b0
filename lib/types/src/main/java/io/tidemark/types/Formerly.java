package io.tidemark.types;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks the static method that makes a stored type from what earlier releases stored in its place,
 * which is the method's parameter. That shape is only read, and never written.
 *
 * <p>The shapes must differ at once: a record may follow anything but a record or a map, and a
 * sealed interface or one of its variants may also follow a record.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Formerly {}
