/** The part of a server that processes connect to. It holds nothing durable. */
@NullMarked
package dev.hawser.server.gateway;

import org.jspecify.annotations.NullMarked;
