package dev.hawser.server.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.wire.Versions;
import dev.hawser.replication.log.Position;
import dev.hawser.server.shares.IdRanges;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A recovered directory says how far a reader must go to meet the gap of what it may lack. */
class LineageTest {
    private static final List<Member> MEMBERS = List.of(new Member(1, "port-1:7400", true, true, ""));
    private static final Directory FOUNDED = Directory.founded(new Founding(7, MEMBERS, 1, 1));
    private static final long YEAR = Lineage.LEAP_MICROS;
    private static final long NO_LOSS = Long.MAX_VALUE;

    @Test
    void eachLossIsRememberedThroughLaterRecoveries() {
        Directory last = recover(recover(recover(FOUNDED, YEAR, 100), 2 * YEAR, NO_LOSS), 4 * YEAR, 3 * YEAR);

        for (long whole : List.of(100L, 2 * YEAR - 1, 3 * YEAR, 5 * YEAR)) {
            assertThat(endFor(whole, last)).isEqualTo(whole);
        }
        assertThat(endFor(101, last)).isStrictlyBetween(YEAR, 2 * YEAR);
        assertThat(endFor(3 * YEAR + 1, last)).isStrictlyBetween(4 * YEAR, 5 * YEAR);
    }

    @Test
    void aClusterOfAnOlderVersionIsRecoveredAtThisReleasesAndSoKnowsItsLoss() {
        Directory lossy = recover(FOUNDED.with(new Releases(8, List.of(), 0)), YEAR, 100);

        assertThat(lossy.releases().version()).isEqualTo(Versions.CLUSTER.newest());
        assertThat(endFor(100, lossy)).isEqualTo(100);
        assertThat(endFor(101, lossy)).isGreaterThan(YEAR);
    }

    @Test
    void aLossOfWhichAnEarlierReleaseHasLeftNoVerdictMayBeOfAnyTime() {
        var lineage = new Lineage(7, List.of(YEAR));

        assertThat(lineage.pastPossibleLosses(50, YEAR)).isGreaterThan(YEAR);
        assertThat(lineage.pastPossibleLosses(50, 0)).isEqualTo(50);
    }

    private static long endFor(long time, Directory directory) {
        return Lineage.of(directory)
                .pastPossibleLosses(time, directory.provenance().outcomesFrom());
    }

    private static Directory recover(Directory old, long leap, long completeThrough) {
        var offline = new OfflineDirectory();
        offline.adopt(old);
        IdRanges closed = completeThrough == NO_LOSS ? null : IdRanges.NONE;
        DirectoryState next = offline.successor(
                old.cluster() + 1, MEMBERS, 1, group -> new Position(1, 1), leap, closed, completeThrough);
        return Objects.requireNonNull(Directory.decodeUpdate(next.directory().encodeUpdate(0), Shares.NONE));
    }
}
