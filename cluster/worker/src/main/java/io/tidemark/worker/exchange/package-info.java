/** Carries rows and barriers between the stages of an epoch, directly or through groups. */
@NullMarked
package io.tidemark.worker.exchange;

import org.jspecify.annotations.NullMarked;
