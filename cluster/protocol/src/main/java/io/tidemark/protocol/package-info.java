/** What coordinators, workers and gateways say to each other. */
@NullMarked
package io.tidemark.protocol;

import org.jspecify.annotations.NullMarked;
