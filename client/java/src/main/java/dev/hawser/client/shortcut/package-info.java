/**
 * Takes turns on hot keys through the gateway on the very server that leads them, which saves two hops in each handoff. A
 * shortcut is only ever a faster way: whatever goes wrong with one, the main session does the work instead.
 */
@NullMarked
package dev.hawser.client.shortcut;

import org.jspecify.annotations.NullMarked;
