/**
 * Keeps a busy follower's JVM ready to lead. It plays samples of its leader's traffic to a copy of the leader's code, which has scratch data,
 * a mesh that leads nowhere and a disk in memory. See {@code journal/decisions/host/shadow-leaders.md}.
 */
@NullMarked
package dev.hawser.server.shadow;

import org.jspecify.annotations.NullMarked;
