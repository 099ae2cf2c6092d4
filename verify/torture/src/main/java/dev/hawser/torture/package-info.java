/**
 * Faults against real processes under load. Start at {@link dev.hawser.torture.TortureCommand}.
 *
 * <p>{@code workload} is what each client process does, {@code referee} is what the command's own process demands of the
 * cluster, and {@code faults} is what it does to servers, clients and the network between them. All that is seen goes
 * into one history, which the checker judges.
 */
@NullMarked
package dev.hawser.torture;

import org.jspecify.annotations.NullMarked;
