/** A server's one port, which clients, WebSocket clients and other servers share. Their first bytes tell them apart. */
@NullMarked
package dev.hawser.server.host.port;

import org.jspecify.annotations.NullMarked;
