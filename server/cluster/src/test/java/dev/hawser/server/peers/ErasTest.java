package dev.hawser.server.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.wire.Bookmark;
import org.junit.jupiter.api.Test;

class ErasTest {

    @Test
    void aBookmarkFromAnEraThatHasBeenForgottenIsNotTakenOnTrust() {
        Eras eras = Eras.NONE;
        for (int era = 1; era <= 4; era++) {
            eras = eras.begin(era, 10L * era, 3);
        }

        assertThat(eras.hold(new Bookmark(1, 2, 25), 50)).isTrue();
        assertThat(eras.hold(new Bookmark(1, 1, 15), 50)).isFalse();
        assertThat(eras.hold(new Bookmark(1, 7, 15), 50)).isFalse();
        assertThat(eras.endOf(1, 50)).isZero();
    }
}
