package dev.hawser.server.store.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Decided;
import dev.hawser.server.peers.Vote;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LibraryIdsTest {
    private static final Vote EXPIRED = new Vote.Expired();

    private Ledger ledger = new Ledger();

    @BeforeEach
    void showThatTheOriginIsTheLibrarys() {
        ledger.acknowledge(id(1), new Acknowledgement.Delivered(List.of()));
    }

    @Test
    void deliveredCommitsAndDenialsTakeNoRoomAndNoAttemptOfTheirIdsPasses() {
        commit(1, 1);
        long bytes = ledger.heldBytes();
        for (long birth = 2; birth < 10_000; birth++) {
            deliver(0, birth);
            ledger.recordDenial(new AttemptId(id(birth), 1), Denial.Reason.CONFLICT);
            if (birth % 2 == 0) {
                commit(birth, 2);
            }
        }

        assertThat(ledger.heldBytes()).isEqualTo(bytes);
        restart();
        for (long birth = 1; birth < 9_999; birth++) {
            assertThat(vote(birth, 1)).isEqualTo(EXPIRED);
            assertThat(vote(birth, 3)).isEqualTo(EXPIRED);
        }
        assertThat(vote(9_999, 1)).isEqualTo(new Vote.No(Denial.of(Denial.Reason.CONFLICT)));
        assertThat(vote(9_999, 2)).isNull();
    }

    @Test
    void anUnknownBetweenDeliveredIdsStaysUntilTheLongFloorPassesAndThenNothingIsLeft() {
        for (long birth = 10; birth < 20; birth++) {
            commit(birth, 1);
        }
        deliver(16, 20);
        deliver(0, 15);
        ledger.raiseFloors(1_000, 0);
        restart();

        assertThat(vote(15, 1)).isEqualTo(new Vote.Committed(115));
        assertThat(vote(14, 1)).isEqualTo(EXPIRED);
        assertThat(vote(16, 1)).isEqualTo(EXPIRED);

        ledger.raiseFloors(1_000, 1_000);
        assertThat(ledger.heldBytes()).isZero();
    }

    @Test
    void anIdThatWasAdoptedOrFencedBeforeItsAcknowledgementIsKeptByTime() {
        ledger.recordAdoption(id(10), 5);
        ledger.recordFence(id(11));
        // Both were prepared before their fences.
        ledger.recordAdoption(id(12), 5);
        commit(12, 1);
        ledger.recordFence(id(13));
        deliver(0, 100);
        commit(13, 1);
        restart();

        assertThat(vote(10, Attempt.ADOPTED_BASE + 1)).isNull();
        assertThat(vote(10, 1)).isEqualTo(new Vote.No(Denial.of(Denial.Reason.ID_UNUSABLE)));
        commit(10, Attempt.ADOPTED_BASE + 1);
        deliver(0, 200);
        assertThat(ledger.commitTimeOf(id(10))).isEqualTo(110);
        assertThat(ledger.hasExpired(id(11))).isFalse();
        assertThat(ledger.commitTimeOf(id(12))).isEqualTo(112);
        assertThat(ledger.commitTimeOf(id(13))).isEqualTo(113);
    }

    @Test
    void aFenceOrAnAdoptionAfterTheAcknowledgementDoesNotBringAnIdBack() {
        commit(10, 1);
        deliver(0, 11);
        ledger.recordFence(id(10));
        ledger.recordAdoption(id(10), 5);

        assertThat(ledger.hasExpired(id(10))).isTrue();
        assertThat(vote(10, Attempt.ADOPTED_BASE + 1)).isEqualTo(EXPIRED);
    }

    @Test
    void aDeliveredCommitAcrossGroupsWaitsForItsOwnPartnersAndNoOthers() {
        commit(10, 1, 1, 2);
        commit(11, 1, 1, 2, 3);
        deliver(0, 20);
        commit(12, 1, 1, 2);
        commit(13, 1, 1, 2);
        hear(1, 500);
        assertThat(ledger.awaitedPartners()).containsExactly(2, 3);

        hear(2, 112, id(12));
        restart();
        assertThat(vote(10, 1)).isEqualTo(EXPIRED);
        assertThat(vote(11, 1)).isEqualTo(new Vote.Committed(111));
        assertThat(vote(12, 1)).isEqualTo(new Vote.Committed(112));
        assertThat(vote(13, 1)).isEqualTo(new Vote.Committed(113));

        hear(2, 113);
        assertThat(ledger.awaitedPartners()).containsExactly(3);
        assertThat(vote(12, 1)).isEqualTo(EXPIRED);
    }

    @Test
    void rangesInAnyOrderAddUpToJustTheirBirths() {
        var random = new Random(1);
        for (int round = 0; round < 200; round++) {
            var ranges = new BirthRanges();
            var expected = new BitSet();
            for (int step = 0; step < 40; step++) {
                int from = random.nextInt(200);
                int to = from + 1 + random.nextInt(random.nextBoolean() ? 3 : 30);
                ranges.add(from, to);
                expected.set(from, to);
                for (int birth = 0; birth < 240; birth++) {
                    assertThat(ranges.endOfRangeAt(birth)).isEqualTo(expected.nextClearBit(birth));
                }
            }
        }
    }

    private void restart() {
        var restored = new Ledger();
        ledger.chunks(20).forEachRemaining(chunk -> restored.load(new ByteReader(chunk)));
        ledger.chunksOfLibraryIds(20).forEachRemaining(chunk -> restored.loadLibraryIds(new ByteReader(chunk)));
        assertThat(restored.heldBytes()).isEqualTo(ledger.heldBytes());
        ledger = restored;
    }

    private void deliver(long from, long to) {
        ledger.acknowledge(id(to), new Acknowledgement.Delivered(List.of(new Acknowledgement.Births(from, to))));
    }

    private void hear(int group, long through, TxId... parked) {
        ledger.recordPartner(new Decided(new Bookmark(group, 1, through), through, new TreeSet<>(List.of(parked))));
    }

    private void commit(long birth, int number, Integer... groups) {
        ledger.recordCommit(new AttemptId(id(birth), number), Acknowledgement.NONE, birth + 100, List.of(groups));
    }

    private @Nullable Vote vote(long birth, int number) {
        return ledger.voteOn(new AttemptId(id(birth), number));
    }

    private static TxId id(long birth) {
        return new TxId(0, 8, birth);
    }
}
