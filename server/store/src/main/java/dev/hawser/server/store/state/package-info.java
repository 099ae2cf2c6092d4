/** A group's replicated state, and the commands that change it. Everything here is a function of the log alone. */
@NullMarked
package dev.hawser.server.store.state;

import org.jspecify.annotations.NullMarked;
