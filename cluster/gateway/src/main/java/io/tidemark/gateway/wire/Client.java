package io.tidemark.gateway.wire;

import io.tidemark.gateway.session.Session;

/** One client's session and both directions of its connection. */
record Client(Session session, ClientInput in, ClientOutput out) {}
