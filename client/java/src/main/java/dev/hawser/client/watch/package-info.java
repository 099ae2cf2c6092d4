/** Tells the application's watchers of commits and of the connection's state, on their own executors. */
@NullMarked
package dev.hawser.client.watch;

import org.jspecify.annotations.NullMarked;
