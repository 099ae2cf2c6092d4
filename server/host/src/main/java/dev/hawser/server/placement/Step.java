package dev.hawser.server.placement;

import dev.hawser.server.directory.Command;

/**
 * What the planner wants done before it is asked again.
 *
 * @param description what moves and why, for operators
 */
public record Step(Command command, String description) {}
