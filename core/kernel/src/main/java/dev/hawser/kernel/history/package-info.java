/** What clients and servers share of the history: its records, positions in it, and the consumers that read it. */
@NullMarked
package dev.hawser.kernel.history;

import org.jspecify.annotations.NullMarked;
