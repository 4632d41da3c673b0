/** The stored forms of keys and rows, and the order and hash that go with them. */
@NullMarked
package io.tidemark.types.codec;

import org.jspecify.annotations.NullMarked;
