/**
 * Runs a leader's and a gateway's code once before it is needed, in a toy cluster that lives in one thread and in memory.
 * A restarted server is a follower without clients at first, so the JVM would otherwise load and link that code just as
 * it takes over, while every commit waits. See {@code journal/decisions/host/handing-over.md}.
 */
@NullMarked
package dev.hawser.server.host.warmup;

import org.jspecify.annotations.NullMarked;
