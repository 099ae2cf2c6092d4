/** Queues transactions for turns at the groups' leaders, and hands each turn to its process with a fresh view. */
@NullMarked
package dev.hawser.server.gateway.turns;

import org.jspecify.annotations.NullMarked;
