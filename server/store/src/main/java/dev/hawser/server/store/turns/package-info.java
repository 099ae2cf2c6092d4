/** Queues for contended keys. They are advice in a leader's memory: fairness rests on them, and safety does not. */
@NullMarked
package dev.hawser.server.store.turns;

import org.jspecify.annotations.NullMarked;
