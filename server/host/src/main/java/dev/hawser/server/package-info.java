/** A server, put together from its parts. {@link dev.hawser.server.Server} is the place to start reading. */
@NullMarked
package dev.hawser.server;

import org.jspecify.annotations.NullMarked;
