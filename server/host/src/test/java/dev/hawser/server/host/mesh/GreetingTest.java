package dev.hawser.server.host.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.wire.Versions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** See journal/bugs/the-code-of-0-5-0-keeps-three-wrong-answers.md. */
class GreetingTest {
    private static final int NEWEST = Versions.CLUSTER.newest();

    @Test
    void aServerTalksWithTheReleaseBeforeAndWithNoEarlierOne() {
        assertThat(objectionTo(new Versions(NEWEST - 2, NEWEST - 1))).isNull();
        assertThat(objectionTo(new Versions(NEWEST, NEWEST + 1))).isNull();
        assertThat(objectionTo(new Versions(NEWEST - 4, NEWEST - 2))).contains("'Upgrading'");
    }

    private static @Nullable String objectionTo(Versions others) {
        return new Greeting(others, 0xA, 1, 7, 2, 0, "a:1").objection(2, 0xA, Versions.CLUSTER);
    }
}
