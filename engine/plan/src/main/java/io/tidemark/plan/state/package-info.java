/** The states of relations at an epoch, the errors that cause them, and what views cost. */
@NullMarked
package io.tidemark.plan.state;

import org.jspecify.annotations.NullMarked;
