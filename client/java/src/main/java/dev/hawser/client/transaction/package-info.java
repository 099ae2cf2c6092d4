/**
 * Takes a transaction from its body to its outcome. A {@code Call} runs its body off the loop on a {@code Draft}, which
 * is sealed into a {@code Submission}. On the loop, {@code Dispatcher} decides whether to send that, wait, or ask for a turn.
 */
@NullMarked
package dev.hawser.client.transaction;

import org.jspecify.annotations.NullMarked;
