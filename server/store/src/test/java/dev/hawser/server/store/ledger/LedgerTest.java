package dev.hawser.server.store.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Vote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LedgerTest {
    private final Ledger ledger = new Ledger();

    @Test
    void findsEveryCommitAmongManyThatCameOutOfOrderAlsoAfterACheckpoint() {
        List<Long> births = new ArrayList<>();
        for (long birth = 2; birth < 20_000; birth += 2) {
            births.add(Math.max(0, births.size() - (int) (birth % 700)), birth);
        }
        births.forEach(birth -> commit(birth, birth + 5000, 0));

        var restored = new Ledger();
        ledger.chunks(1000).forEachRemaining(chunk -> restored.load(new ByteReader(chunk)));

        for (long birth = 1; birth < 20_000; birth++) {
            assertThat(restored.commitTimeOf(id(birth))).isEqualTo(birth % 2 == 0 ? birth + 5000 : 0);
        }
    }

    @Test
    void aBusyOriginsRecentAndOldCommitsAreFoundWhileNewIdsKeepComingOutOfOrder() {
        var random = new Random(1);
        Set<Long> committed = new HashSet<>();
        for (long now = 20_000; now < 60_000; now++) {
            long birth = now - random.nextInt(random.nextInt(10) == 0 ? 10_000 : 100);

            assertThat(ledger.commitTimeOf(id(birth))).isEqualTo(committed.contains(birth) ? birth + 1 : 0);
            if (committed.add(birth)) {
                commit(birth, birth + 1, 0);
            }
        }
    }

    @Test
    void keepsTheGroupsOfACommitAcrossGroupsAndCountsTheirBytes() {
        List<Integer> all = IntStream.rangeClosed(1, 256).boxed().toList();
        List<List<Integer>> kinds = List.of(List.of(7), List.of(2, 200), all);
        for (int birth = 1; birth <= 3_000; birth++) {
            ledger.recordCommit(new AttemptId(id(birth), 1), Acknowledgement.NONE, birth + 20, kinds.get(birth % 3));
        }
        var restored = new Ledger();
        var bytes = new AtomicLong();
        ledger.chunks(1000).forEachRemaining(chunk -> {
            bytes.addAndGet(chunk.length);
            restored.load(new ByteReader(chunk));
        });

        assertThat(restored.heldBytes()).isEqualTo(ledger.heldBytes());
        // Three of the widest fill a block, and each block may come to have a filter.
        assertThat(ledger.heldBytes()).isGreaterThan(bytes.get() + 333L * BirthFilter.BYTES);
        Map<TxId, List<Integer>> groups = new HashMap<>();
        restored.forEachSharedCommitAfter(0, commit -> groups.put(commit.id(), commit.groups()));
        for (int birth = 1; birth <= 3_000; birth++) {
            assertThat(restored.commitTimeOf(id(birth))).isEqualTo(birth + 20);
            assertThat(groups.getOrDefault(id(birth), List.of()))
                    .isEqualTo(birth % 3 == 0 ? List.of() : kinds.get(birth % 3));
        }
    }

    @Test
    void takesAFewBytesForEachCommit() {
        for (long birth = 1_000_000; birth < 101_000_000; birth += 1000) {
            commit(birth, birth + 20_000, 0);
        }
        var bytes = new AtomicLong();
        ledger.chunks(1 << 20).forEachRemaining(chunk -> bytes.addAndGet(chunk.length));

        assertThat(bytes.get() / 100_000.0).isLessThan(6.5 + Integer.BYTES);
    }

    @Test
    void keepsACommitThatItsSenderNeverHeardOfUntilTheLongFloorPasses() {
        commit(10, 20, 0);

        ledger.raiseFloors(100, 0);
        assertThat(ledger.commitTimeOf(id(10))).isEqualTo(20);

        ledger.raiseFloors(100, 100);
        assertThat(ledger.voteOn(new AttemptId(id(10), 1))).isEqualTo(new Vote.Expired());
    }

    @Test
    void theMinterOfAnIdCannotAcknowledgeTheCommitOfItsAdopter() {
        for (long birth = 1; birth <= 1_000; birth++) {
            boolean adopted = birth == 10 || birth == 999;
            int number = adopted ? Attempt.ADOPTED_BASE + 1 : 1;
            ledger.recordCommit(
                    new AttemptId(id(birth), number),
                    new Acknowledgement.HeardThrough(adopted ? 0 : 5_000),
                    birth + 20,
                    List.of(1));
        }

        ledger.raiseFloors(10_000, 0);
        var restored = new Ledger();
        ledger.chunks(1000).forEachRemaining(chunk -> restored.load(new ByteReader(chunk)));
        restored.raiseFloors(20_000, 0);
        assertThat(LongStream.rangeClosed(1, 1_000).filter(birth -> restored.commitTimeOf(id(birth)) == birth + 20))
                .containsExactly(10L, 999L);

        restored.raiseFloors(20_000, 10_000);
        assertThat(restored.commitTimeOf(id(10))).isZero();
        assertThat(restored.commitTimeOf(id(999))).isZero();
    }

    @Test
    void aDenialBindsOnlyItsOwnAttemptAndAFenceBindsAll() {
        ledger.recordDenial(new AttemptId(id(10), 1), Denial.Reason.CONFLICT);
        assertThat(ledger.voteOn(new AttemptId(id(10), 1))).isEqualTo(new Vote.No(Denial.of(Denial.Reason.CONFLICT)));
        assertThat(ledger.voteOn(new AttemptId(id(10), 2))).isNull();

        ledger.recordFence(id(10));
        assertThat(ledger.voteOn(new AttemptId(id(10), 2))).isEqualTo(new Vote.No(Denial.of(Denial.Reason.FENCED)));
    }

    @Test
    void anIdThatIsDeniedWithoutEndCostsNoMoreEachTime() {
        ledger.recordAdoption(id(10), 5);
        assertTimeoutPreemptively(Duration.ofSeconds(20), () -> {
            for (int number = Attempt.ADOPTED_BASE + 1; number <= Attempt.ADOPTED_BASE + 500_000; number++) {
                var attempt = new AttemptId(id(10), number);
                assertThat(ledger.voteOn(attempt)).isNull();
                ledger.recordDenial(attempt, Denial.Reason.GUARD_FAILED);
            }
        });
        var restored = new Ledger();
        ledger.chunks(1000).forEachRemaining(chunk -> restored.load(new ByteReader(chunk)));

        for (Ledger either : List.of(ledger, restored)) {
            assertThat(either.adopterOf(id(10))).isEqualTo(5);
            assertThat(either.voteOn(new AttemptId(id(10), Attempt.ADOPTED_BASE + 7)))
                    .isEqualTo(new Vote.No(Denial.of(Denial.Reason.ABANDONED)));
            assertThat(either.voteOn(new AttemptId(id(10), Attempt.ADOPTED_BASE + 500_000)))
                    .isEqualTo(new Vote.No(Denial.of(Denial.Reason.GUARD_FAILED)));
        }
    }

    @Test
    void theMintersDenialsDoNotBindAnAdopterAndACommitOutweighsLaterDenials() {
        ledger.recordDenial(new AttemptId(id(10), 3), Denial.Reason.CONFLICT);
        ledger.recordDenial(new AttemptId(id(20), Attempt.ADOPTED_BASE + 1), Denial.Reason.ID_UNUSABLE);
        ledger.recordDenial(new AttemptId(id(30), 3), Denial.Reason.CONFLICT);
        commit(30, 40, 0);

        assertThat(ledger.voteOn(new AttemptId(id(10), Attempt.ADOPTED_BASE + 1)))
                .isNull();
        assertThat(ledger.voteOn(new AttemptId(id(20), 1))).isNull();
        assertThat(ledger.voteOn(new AttemptId(id(30), 1))).isEqualTo(new Vote.Committed(40));
    }

    @Test
    void ownersThatDifferInAnyBitKeepTheirFencesApartAlsoAfterACheckpoint() {
        long owner = 0x7123_4567_89ab_cdefL;
        ledger.recordWideFence(owner, 50);
        ledger.recordFence(new TxId(owner, 7, 60));
        var restored = new Ledger();
        ledger.chunks(1).forEachRemaining(chunk -> restored.load(new ByteReader(chunk)));

        for (long birth : List.of(50L, 60L)) {
            var id = new TxId(owner, 7, birth);
            assertThat(restored.voteOn(new AttemptId(id, 1))).isEqualTo(new Vote.No(Denial.of(Denial.Reason.FENCED)));
            for (int bit = 0; bit < 63; bit++) {
                var other = new TxId(owner ^ (1L << bit), 7, birth);
                assertThat(restored.voteOn(new AttemptId(other, 1))).isNull();
                assertThat(other.sortable()).isNotEqualTo(id.sortable());
            }
        }
    }

    @Test
    void aWideFenceShutsItsOwnersOlderIdsAlsoAfterACheckpointAndLeavesTheirCommits() {
        commit(10, 20, 0);
        ledger.recordWideFence(0, 50);
        ledger.recordWideFence(0, 30);
        var restored = new Ledger();
        ledger.chunks(1).forEachRemaining(chunk -> restored.load(new ByteReader(chunk)));
        restored.raiseFloors(5, 0);
        restored.recordAdoption(id(40), 9);

        assertThat(restored.voteOn(new AttemptId(id(10), 1))).isEqualTo(new Vote.Committed(20));
        assertThat(restored.voteOn(new AttemptId(id(50), 1))).isEqualTo(new Vote.No(Denial.of(Denial.Reason.FENCED)));
        assertThat(restored.adopterOf(id(40))).isZero();
        assertThat(restored.voteOn(new AttemptId(id(51), 1))).isNull();
        assertThat(restored.voteOn(new AttemptId(new TxId(1, 7, 50), 1))).isNull();

        restored.raiseFloors(51, 51);
        assertThat(restored.heldBytes()).isZero();
    }

    @Test
    void theHighestFencedBirthOutlastsItsRecordAndACheckpoint() {
        ledger.recordFence(id(10));
        assertThat(ledger.fencedThrough()).isEqualTo(10);
        ledger.recordAdoption(id(20), 5);
        assertThat(ledger.fencedThrough()).isEqualTo(20);
        ledger.recordWideFence(1, 30);
        ledger.recordFence(id(15));
        ledger.raiseFloors(100, 100);

        var restored = new Ledger();
        ledger.chunks(1000).forEachRemaining(chunk -> restored.load(new ByteReader(chunk)));

        assertThat(restored.fencedThrough()).isEqualTo(30);
    }

    private void commit(long birth, long time, long heardThrough) {
        ledger.recordCommit(
                new AttemptId(id(birth), 1), new Acknowledgement.HeardThrough(heardThrough), time, List.of(1));
    }

    private static TxId id(long birth) {
        return new TxId(0, 7, birth);
    }
}
