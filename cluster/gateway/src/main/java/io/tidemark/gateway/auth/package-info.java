/** Who may connect, and how they prove it. */
@NullMarked
package io.tidemark.gateway.auth;

import org.jspecify.annotations.NullMarked;
