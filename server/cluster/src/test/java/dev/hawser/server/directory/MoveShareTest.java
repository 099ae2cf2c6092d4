package dev.hawser.server.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class MoveShareTest {
    private final Founding founding = new Founding(7, List.of(new Member(1, "port-1:7400", true, true, "")), 1, 2);
    private final DirectoryState created = new Command.CreateShares(List.of("yard"), List.of())
            .applyTo(new DirectoryState(Directory.founded(founding), 0));

    @Test
    void onceBalancingIsOffOnlyAnOperatorsMoveBegins() {
        DirectoryState on = new Command.SetBalancing(true).applyTo(created);
        DirectoryState off = new Command.SetBalancing(false).applyTo(created);

        assertThat(begins(on, true)).isTrue();
        assertThat(begins(off, true)).isFalse();
        assertThat(begins(off, false)).isTrue();
    }

    private static boolean begins(DirectoryState state, boolean byLoad) {
        DirectoryState next = new Command.MoveShare(1, 1, 2, byLoad).applyTo(state);
        return Objects.requireNonNull(next.directory().shares().get(1)).isMoving();
    }
}
