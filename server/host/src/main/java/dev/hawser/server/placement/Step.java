package dev.hawser.server.placement;

import dev.hawser.server.directory.Command;
import java.util.List;

/**
 * What the planner wants done before it is asked again.
 *
 * @param description what moves and why, for operators
 */
public record Step(List<Command> commands, String description) {
    static Step of(Command command, String description) {
        return new Step(List.of(command), description);
    }
}
