/** A gateway's connection to the cluster: epochs, leases and routing. */
@NullMarked
package io.tidemark.router;

import org.jspecify.annotations.NullMarked;
