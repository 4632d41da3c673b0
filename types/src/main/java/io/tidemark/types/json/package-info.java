/** The values of the types {@code json} and {@code jsonb}. */
@NullMarked
package io.tidemark.types.json;

import org.jspecify.annotations.NullMarked;
