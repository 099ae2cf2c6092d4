/** The crossings between a client's loop and the application's threads. */
@NullMarked
package dev.hawser.client.threads;

import org.jspecify.annotations.NullMarked;
