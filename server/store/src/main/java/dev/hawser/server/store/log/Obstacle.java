package dev.hawser.server.store.log;

import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;

/**
 * Why an attempt cannot pass now.
 *
 * @param passing whether the same attempt could pass once something else has finished
 */
public record Obstacle(Denial denial, boolean passing) {
    public static Obstacle lasting(Denial.Reason reason, int share, Key key) {
        return new Obstacle(new Denial(reason, share, key), false);
    }

    public static Obstacle passing(int share, Key key) {
        return new Obstacle(new Denial(Denial.Reason.BLOCKED, share, key), true);
    }
}
