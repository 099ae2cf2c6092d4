/** The conversation with one process, from its hello to its goodbye, and the lanes that hold these conversations. */
@NullMarked
package dev.hawser.server.gateway.sessions;

import org.jspecify.annotations.NullMarked;
