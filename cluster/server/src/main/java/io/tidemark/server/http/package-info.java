/** A node's HTTP port: probes, metrics and the console. */
@NullMarked
package io.tidemark.server.http;

import org.jspecify.annotations.NullMarked;
