/** Reads what the gateway has no copy of, by asking the leaders. It keeps nothing between two requests. */
@NullMarked
package dev.hawser.server.gateway.lookup;

import org.jspecify.annotations.NullMarked;
