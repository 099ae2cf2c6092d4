/** What the parts of one lane share: the way to the groups, the way back to a process, limits and counts. */
@NullMarked
package dev.hawser.server.gateway.lane;

import org.jspecify.annotations.NullMarked;
