/** Takes attempts to their groups and tells processes the verdicts, and finds out what became of an id. */
@NullMarked
package dev.hawser.server.gateway.commits;

import org.jspecify.annotations.NullMarked;
