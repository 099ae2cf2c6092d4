/** Serves the consumers of the history. A gateway keeps nothing of them between two requests, so any gateway can take the next. */
@NullMarked
package dev.hawser.server.gateway.history;

import org.jspecify.annotations.NullMarked;
