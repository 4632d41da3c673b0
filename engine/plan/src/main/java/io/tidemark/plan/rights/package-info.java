/** Users, their passwords, their grants and their sessions. */
@NullMarked
package io.tidemark.plan.rights;

import org.jspecify.annotations.NullMarked;
