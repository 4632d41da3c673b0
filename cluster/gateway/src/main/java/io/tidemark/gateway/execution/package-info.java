/** Runs each kind of statement in a session. */
@NullMarked
package io.tidemark.gateway.execution;

import org.jspecify.annotations.NullMarked;
