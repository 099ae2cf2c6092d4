package dev.hawser.server.admin;

import dev.hawser.server.directory.Directory;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of {@code restore-step}, which gives another order that counts only while a backup is being restored. A run may stall for
 * any time, while another finishes the restore.
 *
 * @param leastIndexes it is refused if the cluster has fewer, as another run has then dropped some
 */
public record RestoreStep(long backup, int leastIndexes, String command, String arguments) {
    /** JSON may lack any part. */
    public RestoreStep {
        command = Objects.toString(command, "");
        arguments = Objects.toString(arguments, "{}");
    }

    @Nullable
    String obstacleIn(Directory directory) {
        if (!directory.provenance().isRestoring(backup)) {
            return "the cluster has been restored by another run, and is open";
        }
        return directory.indexes().all().size() < leastIndexes
                ? "another run of this restore has dropped an index meanwhile; run the restore again"
                : null;
    }
}
