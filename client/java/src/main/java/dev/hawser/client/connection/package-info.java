/** Keeps one session with some gateway alive: dialling, liveness, tokens, batching, and requests that get one reply. */
@NullMarked
package dev.hawser.client.connection;

import org.jspecify.annotations.NullMarked;
