/**
 * Takes a transaction from its body to its outcome. {@code Bodies} runs the body of a {@code Call} off the loop on a {@code Draft}, which
 * is sealed into a {@code Submission}. On the loop, the call then decides whether to send that, to wait for {@code Admission}
 * or in {@code Lines}, or to ask for a {@code Turn}. All of this is policy. What a caller may be told is decided in {@code
 * dev.hawser.client.safety}.
 */
@NullMarked
package dev.hawser.client.transaction;

import org.jspecify.annotations.NullMarked;
