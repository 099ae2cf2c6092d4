/**
 * The floor is the least that a handoff could take on the machines of a run: a message that goes from a writer to a
 * leader, on to its followers and back, and is synced to disk on the way. It is measured with bare sockets and files.
 */
@NullMarked
package dev.hawser.bench.floor;

import org.jspecify.annotations.NullMarked;
