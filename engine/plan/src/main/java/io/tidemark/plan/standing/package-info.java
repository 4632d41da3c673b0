/** What the statuses of an epoch mean for all the relations of its catalog. */
@NullMarked
package io.tidemark.plan.standing;

import org.jspecify.annotations.NullMarked;
