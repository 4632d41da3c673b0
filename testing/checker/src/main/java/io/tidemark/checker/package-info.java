/** The black-box fault checker. It knows Tidemark only through its documents. */
@NullMarked
package io.tidemark.checker;

import org.jspecify.annotations.NullMarked;
