package dev.hawser.server.store.safety;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.server.peers.Eras;
import dev.hawser.server.store.log.Command;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OldErasTest {
    private static final long LOST_ERA = -1;

    private final ScriptedGroup group = new ScriptedGroup();

    @Test
    void aBookmarkIsJudgedHoweverManyElectionsHaveFollowed() {
        group.apply(new Command.BeginEra(1));
        Bookmark kept = group.state().bookmark(1);
        LongStream.rangeClosed(2, 17_000).forEach(era -> group.apply(new Command.BeginEra(era)));

        group.restartFromCheckpoint();

        GroupState state = group.state();
        assertThat(state.lacks(kept)).isFalse();
        assertThat(state.lacks(new Bookmark(1, kept.era(), kept.index() + 1))).isTrue();
        assertThat(state.lacks(new Bookmark(1, LOST_ERA, kept.index()))).isTrue();
        assertThat(state.endOf(kept.era())).isEqualTo(kept.index());
        assertThat(state.endOf(LOST_ERA)).isZero();
    }

    @Test
    void erasThatAnEarlierReleaseHasForgottenRaiseNoAlarm() {
        LongStream.rangeClosed(1, 16_400).forEach(era -> group.apply(new Command.BeginEra(era)));
        Eras all = group.state().eras;
        group.state().eras = new Eras(all.all().subList(16, 16_400));
        group.restartFromCheckpoint();

        group.apply(new Command.BeginEra(16_401));

        assertThat(group.state().lacks(new Bookmark(1, all.at(3), 3))).isFalse();
    }
}
