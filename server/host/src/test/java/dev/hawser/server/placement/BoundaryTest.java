package dev.hawser.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.store.ShareUse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BoundaryTest {
    private static final int SAMPLED = 60_000;

    private final Random random = new Random(1);

    @Test
    void aRingIsCutTwiceWhateverItsSharesAreCalled() {
        List<Integer> ids = new ArrayList<>(ids(400));
        Collections.shuffle(ids, random);

        Boundary boundary = Boundary.find(ids, id -> false, sample(i -> inRing(400)), List.of(), null)
                .orElseThrow();

        assertThat(boundary.leavers()).hasSizeBetween(180, 220);
        assertThat(boundary.leavers())
                .filteredOn(id -> !boundary.leavers().contains((id + 1) % 400))
                .hasSize(1);
    }

    @Test
    void theHotShareStaysWithThoseOfItsWriters() {
        Boundary boundary = find(
                        401,
                        id -> false,
                        i -> i % 100 == 0 ? new ShareUse(List.of(400, 180 + random.nextInt(50)), true) : inRing(400))
                .orElseThrow();

        assertThat(boundary.leavers()).noneMatch(id -> id == 400 || (id >= 180 && id < 230));
        assertThat(boundary.crossing()).isLessThan(0.01);
    }

    @Test
    void pinnedSharesStay() {
        assertThat(find(400, id -> id >= 300, i -> inRing(400)).orElseThrow().leavers())
                .allMatch(id -> id < 300);
        assertThat(find(400, id -> id >= 40, i -> inRing(400))).isEmpty();
    }

    @Test
    void idleSharesStay() {
        assertThat(find(5_000, id -> false, i -> inRing(100)).orElseThrow().leavers())
                .allMatch(id -> id < 100);
    }

    @Test
    void aLoadThatIsThinnerThanTheSampleIsStillHalved() {
        assertThat(find(100_000, id -> false, i -> use(random.nextInt(100_000)))
                        .orElseThrow()
                        .leavers())
                .hasSizeBetween(48_000, 52_000);
    }

    @Test
    void thereIsNoneIfTurnsOnOneShareAreMostOfTheWork() {
        assertThat(find(400, id -> false, i -> i % 3 == 0 ? new ShareUse(List.of(7), true) : inRing(400)))
                .isEmpty();
    }

    @Test
    void thereIsNoneAmongRandomPairsThoughAThinSampleSeemsToHaveOne() {
        assertThat(find(400, id -> false, i -> use(random.nextInt(400), random.nextInt(400))))
                .isEmpty();
        assertThat(find(100_000, id -> false, i -> use(random.nextInt(100_000), random.nextInt(100_000))))
                .isEmpty();
    }

    @Test
    void thereIsNoneForALoaderThatFillsOneShareAfterAnother() {
        assertThat(find(400, id -> false, i -> use(i * 400 / SAMPLED))).isEmpty();
    }

    @Test
    void sizesAreHalvedEvenWithoutLoad() {
        Map<Integer, Long> bytes = Map.of(0, 30L, 1, 10L, 2, 10L, 3, 10L);

        assertThat(Boundary.find(ids(4), id -> false, List.of(), List.of(), bytes)
                        .orElseThrow()
                        .leavers())
                .containsExactly(1, 2, 3);
        assertThat(Boundary.find(ids(2), id -> false, List.of(), List.of(), Map.of(0, 90L, 1, 10L)))
                .isEmpty();
    }

    private static Optional<Boundary> find(int shares, IntPredicate isPinned, IntFunction<ShareUse> uses) {
        return Boundary.find(ids(shares), isPinned, sample(uses), List.of(), null);
    }

    private static List<Integer> ids(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    private static List<ShareUse> sample(IntFunction<ShareUse> uses) {
        return IntStream.range(0, SAMPLED).mapToObj(uses).toList();
    }

    private ShareUse inRing(int size) {
        int share = random.nextInt(size);
        return random.nextInt(5) == 0 ? use(share, (share + 1) % size) : use(share);
    }

    private static ShareUse use(int... shares) {
        return new ShareUse(IntStream.of(shares).distinct().boxed().toList(), false);
    }
}
