/**
 * The gateway's one rule on which a promise rests: which times a frame may reach. When a frame is sent, and how its bytes are paced, is
 * policy. Like every package named {@code safety}, this one has no clock and no tunable.
 */
@NullMarked
package dev.hawser.server.gateway.safety;

import org.jspecify.annotations.NullMarked;
